// Executes the commands of docs/development/conformance.md with the client's public API.
import { existsSync } from "node:fs";
import { createInterface } from "node:readline";
import { Condition, connect, InvalidArgumentError, KeyRange, Operation, ViewstampError } from "viewstamp";

// These maps are keyed by command id.
const objects = new Map();
const closeFunctions = new Map();
const callbacksByMembership = new Map();

function writeLine(id, field, content) {
  const line = JSON.stringify({ id, [field]: content }, (_, value) => (typeof value === "bigint" ? `${value}` : value));
  process.stdout.write(`${line}\n`);
}

function encodeError(error) {
  if (!(error instanceof ViewstampError)) return { type: "unexpected", message: error.stack };
  const code = error instanceof InvalidArgumentError ? "invalid_argument" : error.code.toLowerCase();
  const type = error.cause === "cancelled" ? "cancelled" : code.replace("session_not_found", "session_ended");
  return { type, message: error.message };
}

function encodeEntry(entry) {
  return {
    key: entry.key,
    value: entry.value.toString(),
    create_revision: entry.createRevision,
    mod_revision: entry.modRevision,
    version: entry.version,
    session_id: entry.sessionId,
  };
}

function encodeLeader(leader) {
  return { type: "leader", token: leader?.token ?? 0, value: leader?.value.toString() ?? "" };
}

function encodeOwners(table) {
  const owners = table.getChangedShards().map((shard) => {
    const { token, workerName } = table.getOwner(shard);
    return { shard, token, worker: workerName };
  });
  return { type: "owners", revision: table.revision, shard_count: table.shardCount, owners };
}

function decodeRange({ key, prefix }) {
  return prefix === undefined ? KeyRange.key(key) : KeyRange.prefix(prefix);
}

function decodeCondition({ key, value, mod_revision }) {
  return value === undefined
    ? Condition.modRevisionEquals(key, BigInt(mod_revision))
    : Condition.valueEquals(key, value);
}

function decodeOperation(operation) {
  if (operation.op === "put") return Operation.put(operation.key, operation.value);
  if (operation.op === "increment") return Operation.increment(operation.key, BigInt(operation.delta));
  return Operation[operation.op](decodeRange(operation));
}

function getTarget({ target, fence, session }) {
  let object = objects.get(target);
  if (fence) object = object.withFence({ election: fence.election, token: BigInt(fence.token) });
  return session === undefined ? object : object.withSession(objects.get(session));
}

function addObject(id, object, close = () => object.close()) {
  objects.set(id, object);
  closeFunctions.set(id, close);
}

function forwardEvents(id, stream, encode) {
  addObject(id, stream);
  const readStream = async () => {
    for await (const item of stream) writeLine(id, "event", encode(item));
  };
  readStream().catch((error) => writeLine(id, "event", { type: "error", error: encodeError(error) }));
}

function forwardAbort(id, signal, createEvent) {
  const writeEvent = () => writeLine(id, "event", createEvent());
  if (signal.aborted) writeEvent();
  else signal.addEventListener("abort", writeEvent);
}

/** Reports each callback as an event, and finishes it when the suite says so. */
function createListener(id, prepares) {
  const callbacks = [undefined];
  callbacksByMembership.set(id, callbacks);
  const runCallback = (event) =>
    new Promise((resolve, reject) => {
      writeLine(id, "event", { ...event, callback: callbacks.length });
      callbacks.push((fails) => (fails ? reject(new Error(`the suite fails the callback ${event.type}`)) : resolve()));
    });
  return {
    onAcquired: (shard, { token }) => runCallback({ type: "acquired", shard, token }),
    onReleased: (shard, _, reason) => runCallback({ type: "released", shard, reason }),
    onPrepare: prepares ? (shard) => runCallback({ type: "prepare", shard }) : undefined,
    onDiscard: (shard) => runCallback({ type: "discard", shard }),
    onReplaced: () => writeLine(id, "event", { type: "replaced" }),
  };
}

// Each handler gets the command, its target and its CallOptions.
const handlers = {
  connect(command) {
    const client = connect({
      endpoints: command.endpoints,
      tls: {
        caFile: command.ca_file,
        certificateFile: command.certificate_file,
        keyFile: command.key_file,
        revocationListFile: command.revocation_list_file,
      },
      accessToken: command.access_token,
      timeoutMs: command.timeout_ms,
      logger: { warn() {} },
    });
    addObject(command.id, client.getNamespace(command.namespace), () => client.close());
  },
  async close({ target }) {
    await closeFunctions.get(target)();
  },
  async get({ key }, namespace, options) {
    const entry = await namespace.get(key, options);
    return { entries: entry ? [encodeEntry(entry)] : [] };
  },
  async list(command, namespace, options) {
    const { revision, entries } = await namespace.list(decodeRange(command), options);
    return { revision, entries: entries.map(encodeEntry) };
  },
  async put({ key, value }, namespace, options) {
    return { revision: await namespace.put(key, value, options) };
  },
  async compare_and_set({ key, value, expected_revision }, namespace, options) {
    const { current, ...result } = await namespace.compareAndSet(key, value, BigInt(expected_revision), options);
    return { ...result, current: current ? [encodeEntry(current)] : [] };
  },
  async delete(command, namespace, options) {
    const { revision, deletedCount } = await namespace.delete(decodeRange(command), options);
    return { revision, deleted_count: deletedCount };
  },
  async commit(command, namespace, options) {
    const transaction = {
      conditions: command.conditions?.map(decodeCondition),
      onSuccess: command.then?.map(decodeOperation),
      onFailure: command.otherwise?.map(decodeOperation),
    };
    const { results, ...result } = await namespace.commit(transaction, options);
    return {
      ...result,
      results: results.map(({ entries, deletedCount, incrementedValue }) => ({
        entries: entries?.map(encodeEntry),
        deleted_count: deletedCount,
        incremented_value: incrementedValue,
      })),
    };
  },
  async watch({ id, prefix, start_revision }, namespace, options) {
    const watch = await namespace.watch(KeyRange.prefix(prefix), BigInt(start_revision), options);
    forwardEvents(id, watch, ({ deleted, entry }) => ({ type: "change", deleted, entry: encodeEntry(entry) }));
  },
  async open_session({ id, ttl_ms }, namespace, options) {
    const session = await namespace.openSession(ttl_ms, options);
    addObject(id, session);
    forwardAbort(id, session.signal, () => ({ type: "ended" }));
    return { session_id: session.id };
  },
  async campaign({ id, election, value }, session) {
    const controller = new AbortController();
    closeFunctions.set(id, () => controller.abort("cancelled"));
    const leadership = await session.campaign(election, value, { signal: controller.signal });
    addObject(id, leadership, () => leadership.resign());
    forwardAbort(id, leadership.signal, () => ({ type: "lost", reason: leadership.signal.reason.lossReason }));
    return { token: leadership.token };
  },
  is_leader({ after_file }, leadership) {
    while (after_file && !existsSync(after_file)) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 1);
    // The signal comes first, because isLeader would abort it.
    return { is_leader: !leadership.signal.aborted || leadership.isLeader() };
  },
  async proclaim({ value }, leadership) {
    await leadership.proclaim(value);
  },
  async get_leader({ election }, namespace, options) {
    return encodeLeader(await namespace.getLeader(election, options));
  },
  async observe_leader({ id, election }, namespace, options) {
    forwardEvents(id, await namespace.observeLeader(election, options), encodeLeader);
  },
  async join_shard_set(command, session) {
    const listener = createListener(command.id, command.prepare);
    const membership = await session.joinShardSet(command.shard_set, command.shard_count, command.worker, listener, {
      instanceId: command.instance_id,
      weight: command.weight,
      maxShards: command.max_shards,
      keyHashing: command.key_hashing,
      noKeyHashing: command.no_key_hashing,
      releaseTimeoutMs: command.release_timeout_ms,
      preparationTimeoutMs: command.preparation_timeout_ms,
      leaveTimeoutMs: command.leave_timeout_ms,
      zone: command.zone,
      version: command.version,
    });
    addObject(command.id, membership, () => membership.leave());
  },
  finish_callback({ target, callback, fail }) {
    callbacksByMembership.get(target)[callback](fail);
  },
  async leave_after_failure(_, membership) {
    await membership.leave({ failed: true });
  },
  report_load({ shard, load }, membership) {
    membership.reportLoad(shard, Number(load));
  },
  get_owned_shards(_, membership) {
    const shards = membership
      .getOwnedShards()
      .map((shard) => ({ shard, token: membership.getOwnership(shard)?.token }));
    return { shards: shards.filter(({ token }) => token) };
  },
  async observe_shard_set({ id, shard_set }, namespace, options) {
    forwardEvents(id, await namespace.observeShardSet(shard_set, options), encodeOwners);
  },
};

async function executeCommand(command) {
  try {
    const result = await handlers[command.op](command, getTarget(command), { timeoutMs: command.timeout_ms });
    writeLine(command.id, "result", result ?? {});
  } catch (error) {
    writeLine(command.id, "error", encodeError(error));
  }
}

createInterface({ input: process.stdin })
  .on("line", (line) => executeCommand(JSON.parse(line)))
  .on("close", () => process.exit(0));
