import { getTime } from "./clock.js";
import { Leadership } from "./leadership.js";
import type { Lease } from "./lease.js";
import { Notifier } from "./waiting.js";
import type { CommandResult } from "./wire/namespace_pb.js";

export interface CampaignListener {
  resolve(leadership: Leadership): void;
  reject(error: unknown): void;
}

/**
 * One campaign, from its command to the confirmed resignation. It starts after the session's previous one in the
 * election has resigned, so a grant on the stream belongs to it exactly if it is newer than the campaign's result.
 */
export class Candidacy {
  readonly finished: Promise<void>;
  readonly changed = new Notifier();
  readonly #lease: Lease;
  readonly #election: string;
  readonly #listener: CampaignListener;
  #leadership: Leadership | undefined;
  #reportedToken = 0n;
  #isWithdrawn = false;

  constructor(lease: Lease, election: string, value: Buffer, listener: CampaignListener, predecessor?: Candidacy) {
    this.#lease = lease;
    this.#election = election;
    this.#listener = listener;
    this.finished = this.#run(value, predecessor).catch((error) => this.withdraw(error));
  }

  isActive(): boolean {
    return !this.#isWithdrawn && (this.#leadership?.isLeader() ?? true);
  }

  /** Fails a pending campaign with `error`, or resigns its leadership. */
  withdraw(error: unknown): void {
    this.#isWithdrawn = true;
    this.#listener.reject(error);
    this.#leadership?.lose("resigned");
    this.changed.notify();
  }

  onGrant(token: bigint): void {
    if (token > this.#reportedToken) this.#reportedToken = token;
    this.changed.notify();
  }

  async #run(value: Buffer, predecessor: Candidacy | undefined): Promise<void> {
    const lease = this.#lease;
    const election = this.#election;
    if (predecessor) await predecessor.finished;
    while (!this.#isWithdrawn && !this.#leadership) {
      const result = await lease.runCommand({ case: "campaign", value: { election, session: lease.reference, value } });
      await this.#waitForGrant(result);
      await this.#holdGrant();
      await lease.resign(election, 0n);
    }
    this.#leadership?.released.set();
  }

  /** Returns without a leadership after a withdrawal, or if the session has held the grant unusably for a TTL. */
  async #waitForGrant({ revision, body }: CommandResult): Promise<void> {
    const lease = this.#lease;
    let token = body.case === "leader" && body.value.sessionId === lease.reference.sessionId ? body.value.token : 0n;
    for (let deadline = Infinity; !this.#isWithdrawn && getTime() < deadline;) {
      if (this.#reportedToken > revision) token = this.#reportedToken;
      if (token !== 0n && !lease.period.getEndReason()) {
        this.#leadership = new Leadership(lease, this.#election, token, () => this.changed.notify());
        this.#listener.resolve(this.#leadership);
        return;
      }
      if (token !== 0n) deadline = Math.min(deadline, getTime() + lease.ttlMs);
      await this.changed.wait(deadline - getTime());
    }
  }

  /** Returns once the leadership is lost and may be resigned. */
  async #holdGrant(): Promise<void> {
    const leadership = this.#leadership;
    if (!leadership) return;
    while (leadership.isLeader()) await this.changed.wait();
    // After a passed deadline, the application keeps the drift margin to stop its work.
    const deadline = getTime() + (leadership.getLossReason() === "deadline_passed" ? this.#lease.driftMarginMs : 0);
    while (!this.#isWithdrawn && !leadership.isResignRequested && getTime() < deadline) {
      await this.changed.wait(deadline - getTime());
    }
  }
}
