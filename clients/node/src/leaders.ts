import { getBody } from "./core/call.js";
import type { Channel } from "./core/channel.js";
import type { RequestBody } from "./core/node.js";
import { Observation } from "./streams.js";
import type { LeaderInfo } from "./wire/elections_pb.js";
import type { Response } from "./wire/wire_pb.js";

/** The current grant of an election. */
export interface Leader {
  readonly token: bigint;
  readonly sessionId: bigint;
  readonly value: Buffer;
}

/** @internal */
export function decodeLeader(response: Response): Leader | undefined {
  const { token, sessionId, value } = getBody(response, "leader");
  return token === 0n ? undefined : { token, sessionId, value: Buffer.from(value) };
}

/** @internal */
export class LeaderObservation extends Observation<Leader | undefined> {
  readonly #election: string;
  #last: LeaderInfo | undefined;

  constructor(channel: Channel, election: string) {
    super(channel);
    this.#election = election;
  }

  createRequest(): RequestBody {
    return { case: "observeLeader", value: { election: this.#election } };
  }

  protected applyResponse(response: Response): boolean {
    const info = getBody(response, "leader");
    // A reopened stream repeats the leader.
    if (info.token !== this.#last?.token || Buffer.compare(info.value, this.#last.value) !== 0) {
      this.publish(decodeLeader(response));
    }
    this.#last = info;
    return true;
  }
}
