import { randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { create } from "@bufbuild/protobuf";
import type { RequestBody } from "./core/node.js";
import { createError, getMessage, hasCode } from "./errors.js";
import type { Lease } from "./lease.js";
import type { JoinRequest } from "./shard-options.js";
import { FailureCode } from "./wire/failure_pb.js";
import {
  type JoinShardSetRequest,
  JoinShardSetRequestSchema,
  ProcessIdentitySchema,
  type ShardMembershipInfo,
  ShardMembershipInfoSchema,
} from "./wire/shards_pb.js";
import type { Response } from "./wire/wire_pb.js";

/** Bounds how long an outage of the catalog delays the first join. */
const PROCESS_NUMBER_TIMEOUT_MS = 1000;
const JOIN_RETRY_DELAY_MS = 250;

/** What the joins of one client with one instance id tell a set, so that it can order processes. */
export class ProcessRecord {
  readonly #id = randomBytes(8).readBigUInt64BE() || 1n;
  readonly #firstNamespace: string;
  readonly #firstGeneration: bigint;
  /** Requested once. A request after a failure could return a number above a successor's. */
  readonly #number: Promise<bigint>;
  /** By namespace. */
  readonly #incarnations = new Map<string, bigint>();
  #predecessorId = 0n;
  // These two serve only groups below feature level 4, which ignore the identity.
  #startMicros = BigInt(Date.now()) * 1000n;
  #hasSentJoin = false;

  /** `lease` is the session of the first join. */
  constructor(lease: Lease) {
    this.#firstNamespace = lease.channel.router.namespace;
    this.#firstGeneration = lease.reference.generation;
    this.#number = requestProcessNumber(lease);
  }

  async addIdentity(request: JoinShardSetRequest, namespace: string): Promise<void> {
    const number = await this.#number;
    const isFirstNamespace = namespace === this.#firstNamespace;
    request.process = create(ProcessIdentitySchema, {
      id: this.#id,
      number,
      predecessorId: this.#predecessorId,
      startGeneration: isFirstNamespace ? this.#firstGeneration : 0n,
    });
    request.incarnation = this.#incarnations.get(namespace) ?? 0n;
    request.startMicros = this.#startMicros;
    request.startedElsewhere = !isFirstNamespace || (this.#hasSentJoin && request.incarnation === 0n);
    this.#hasSentJoin = true;
  }

  recordResult({ incarnation, predecessorId, startMicros }: ShardMembershipInfo, namespace: string): void {
    if (incarnation > (this.#incarnations.get(namespace) ?? 0n)) this.#incarnations.set(namespace, incarnation);
    if (startMicros > this.#startMicros) this.#startMicros = startMicros;
    this.#predecessorId ||= predecessorId;
  }
}

/** Fails with INSTANCE_REPLACED if a later process has the instance id. It stops retrying once `isAbandoned`. */
export async function executeJoin(
  lease: Lease,
  fields: JoinRequest,
  isAbandoned: () => boolean,
): Promise<ShardMembershipInfo> {
  const request = create(JoinShardSetRequestSchema, { ...fields, session: lease.reference });
  if (!request.instanceId) return sendJoin(lease, request);
  const { client } = lease;
  const namespace = lease.channel.router.namespace;
  const record = client.processRecords.get(request.instanceId) ?? new ProcessRecord(lease);
  client.processRecords.set(request.instanceId, record);
  for (let isFirstAttempt = true; ; isFirstAttempt = false) {
    await record.addIdentity(request, namespace);
    try {
      const info = await sendJoin(lease, request);
      record.recordResult(info, namespace);
      return info;
    } catch (error) {
      // Below feature level 4, a replacement has the code of an election that is named like a shard. Such an election
      // prevents only the creation of a set.
      if (hasCode(error, FailureCode.ALREADY_EXISTS) && (await hasShardSet(lease, request.shardSet))) {
        throw createError(FailureCode.INSTANCE_REPLACED, error.message);
      }
      if (!hasCode(error, FailureCode.INSTANCE_IN_USE)) throw error;
      if (isFirstAttempt) client.logWarning(`a join waits for its instance id: ${getMessage(error)}`);
      await sleep(JOIN_RETRY_DELAY_MS);
      if (isAbandoned()) throw error;
    }
  }
}

async function sendJoin(lease: Lease, value: JoinShardSetRequest): Promise<ShardMembershipInfo> {
  const { body } = await lease.runCommand({ case: "joinShardSet", value });
  return body.case === "membership" ? body.value : create(ShardMembershipInfoSchema);
}

function hasShardSet({ client, channel, signal, group }: Lease, shardSet: string): Promise<boolean> {
  return channel
    .read({ case: "getShardSet", value: { shardSet } }, { timeoutMs: client.timeoutMs, signal, group })
    .then(
      () => true,
      () => false,
    );
}

function getProcessNumber({ body }: Response): bigint {
  return body.case === "admin" && body.value.body.case === "processNumber" ? body.value.body.value : 0n;
}

/** Returns 0 after a failure. */
async function requestProcessNumber({ client, channel }: Lease): Promise<bigint> {
  const request: RequestBody = {
    case: "admin",
    value: {
      timeoutMillis: PROCESS_NUMBER_TIMEOUT_MS,
      body: { case: "allocateProcessNumber", value: { namespace: channel.router.namespace } },
    },
  };
  // A node of release 0.3.0 does not know the request.
  const isFinal = (response: Response): boolean =>
    getProcessNumber(response) !== 0n ||
    (response.body.case === "failure" && response.body.value.code === FailureCode.INVALID_ARGUMENT);
  const response = await client.pool.sendToAnyNode(request, PROCESS_NUMBER_TIMEOUT_MS, isFinal);
  return response ? getProcessNumber(response) : 0n;
}
