// Owns a fair share of a set of shards, through the etcd API. See ../README.md.
'use strict';

const { setTimeout: sleep } = require('node:timers/promises');
const { Etcd3 } = require('etcd3');

const STEP_INTERVAL_MILLIS = 250;
const CALL_TIMEOUT_MILLIS = 1000;

const [endpoints, workerName, setName = 'routes', shardCount = 6, ttlSeconds = 10] = process.argv.slice(2);
if (!workerName) {
  console.error('usage: shard-worker.js ENDPOINTS WORKER_NAME [SET [SHARD_COUNT [TTL_SECONDS]]]');
  process.exit(2);
}

const client = new Etcd3({
  hosts: endpoints.split(','),
  defaultCallOptions: (call) => (call.isStream ? {} : { deadline: Date.now() + CALL_TIMEOUT_MILLIS }),
});
const formatKey = (kind, name = '') => `${setName}/${kind}/${name}`;

// The client renews this lease by itself. Null until the worker is registered, and after the lease is lost.
let registration = null;
let tokensByShard = new Map();

async function registerWorker() {
  updateOwnership(new Map());
  const lease = client.lease(Number(ttlSeconds));
  let isLost = false;
  lease.on('lost', () => {
    isLost = true;
    if (registration?.lease === lease) registration = null;
  });
  try {
    const leaseId = await lease.grant();
    await lease.put(formatKey('workers', leaseId)).value(workerName);
    if (!isLost) registration = { lease, leaseId };
  } catch (error) {
    lease.release();
    throw error;
  }
}

async function balanceShards({ leaseId }) {
  const workerCount = await client.getAll().prefix(formatKey('workers')).count();
  const fairCount = Math.ceil(shardCount / Math.max(1, workerCount));
  const { kvs } = await client.getAll().prefix(formatKey('owners')).exec();
  const owners = new Map(kvs.map((kv) => [Number(kv.key.toString().split('/').pop()), kv]));
  const owned = [...owners].filter(([, kv]) => kv.lease === leaseId).map(([shard, kv]) => [shard, kv.create_revision]);
  // Work on a shard stops before its key is deleted, and starts after a read has shown the key.
  updateOwnership(new Map(owned.slice(0, fairCount)));
  for (const [shard, token] of owned.slice(fairCount)) {
    await executeFenced(shard, token, client.delete().key(formatKey('owners', shard)));
  }
  const freeShards = Array.from({ length: shardCount }, (_, shard) => shard).filter((shard) => !owners.has(shard));
  for (const shard of freeShards.slice(0, Math.max(0, fairCount - owned.length))) {
    await executeFenced(shard, 0, client.put(formatKey('owners', shard)).value(workerName).lease(leaseId));
  }
}

// Replace this with real work. Pass the token to every other system that the work changes.
async function processShard(shard, token) {
  await executeFenced(shard, token, client.put(formatKey('progress', shard)).value(`${workerName} ${token}`));
}

// Executes operation only if token is the shard's current one; 0 means that it has no owner.
function executeFenced(shard, token, operation) {
  return client.if(formatKey('owners', shard), 'Create', '==', token).then(operation).commit();
}

function updateOwnership(newTokens) {
  for (const [shard, token] of tokensByShard) {
    if (newTokens.get(shard) !== token) console.log(`released shard=${shard}`);
  }
  for (const [shard, token] of newTokens) {
    if (tokensByShard.get(shard) !== token) console.log(`acquired shard=${shard} token=${token}`);
  }
  tokensByShard = newTokens;
}

async function main() {
  let isStopping = false;
  for (const signal of ['SIGINT', 'SIGTERM']) {
    process.once(signal, () => (isStopping = true));
  }
  while (!isStopping) {
    try {
      await (registration ? balanceShards(registration) : registerWorker());
      for (const [shard, token] of tokensByShard) await processShard(shard, token);
    } catch (error) {
      // The failed call may have been applied. The next step reads the state again.
      console.error(`retrying after ${error}`);
    }
    await sleep(STEP_INTERVAL_MILLIS);
  }
  updateOwnership(new Map());
  await registration?.lease.revoke();
  client.close();
}

main();
