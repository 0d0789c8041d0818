import type { ShardHolder } from "./shard-holder.js";

const MAX_BYTES_PER_LOAD = 7;
/** Keeps a renewal within 512 loads, and within a frame that a node reads without waiting for a buffer. */
const MAX_LOAD_BYTES = 512 * MAX_BYTES_PER_LOAD;
/** Excludes the set's name. */
const MAX_REPORT_HEADER_BYTES = 24;

export interface LoadReport {
  sessionId: bigint;
  shardSet: string;
  shards: number[];
  loads: number[];
}

/** Divides the loads of one session among consecutive renewals. */
export class LoadCursor {
  readonly #sessionId: bigint;
  readonly #listHolders: () => ShardHolder[];
  /** The rest of the present round, from the last to the next. */
  #unsent: ShardHolder[] = [];

  /** `listHolders` groups the holders by set. A fixed order gives each shard's reports a regular interval. */
  constructor(sessionId: bigint, listHolders: () => ShardHolder[]) {
    this.#sessionId = sessionId;
    this.#listHolders = listHolders;
  }

  hasUnsentLoads(): boolean {
    return this.#unsent.length > 0;
  }

  /** Returns the next loads of the present round, and starts a round if the last has ended. */
  takeReports(): LoadReport[] {
    if (!this.hasUnsentLoads()) this.#unsent = this.#listHolders().reverse();
    const reports: LoadReport[] = [];
    let remainingBytes = MAX_LOAD_BYTES;
    for (let holder = this.#unsent.at(-1); holder; this.#unsent.pop(), holder = this.#unsent.at(-1)) {
      if (holder.load === undefined || holder.ownership.released.isSet) continue;
      const { shardSet } = holder.membership;
      let report = reports.at(-1);
      if (report?.shardSet !== shardSet) {
        report = { sessionId: this.#sessionId, shardSet, shards: [], loads: [] };
        remainingBytes -= MAX_REPORT_HEADER_BYTES + Buffer.byteLength(shardSet);
      }
      remainingBytes -= MAX_BYTES_PER_LOAD;
      if (remainingBytes < 0) break;
      if (report.shards.length === 0) reports.push(report);
      report.shards.push(holder.shard);
      report.loads.push(holder.load);
    }
    return reports;
  }
}
