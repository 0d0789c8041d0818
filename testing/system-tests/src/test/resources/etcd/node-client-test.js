// Uses the npm package etcd3 against the endpoints in the first argument. Exits with 0 if every assertion holds.
'use strict';

const assert = require('node:assert/strict');
const { once } = require('node:events');
const { Etcd3, EtcdLeaseInvalidError, EtcdLockFailedError } = require('etcd3');

async function main() {
  const root = new Etcd3({ hosts: process.argv[2].split(',') });
  const client = root.namespace('node/');

  await client.put('a').value('1');
  assert.equal(await client.get('a').string(), '1');
  assert.equal((await client.if('a', 'Value', '==', '1').then(client.put('b').value('2')).commit()).succeeded, true);
  assert.deepEqual(await client.getAll().strings(), { a: '1', b: '2' });
  await client.stm().transact(async (txn) => txn.put('a').value((await txn.get('a').number()) + 1));
  assert.equal(await client.get('a').number(), 2);

  // The client pairs created responses with its requests by order.
  const keys = Array.from({ length: 20 }, (_, index) => `watched/${index}`);
  const watchers = await Promise.all(keys.map((key) => client.watch().key(key).create()));
  const events = watchers.map((watcher) => once(watcher, 'put'));
  await Promise.all(keys.map((key) => client.put(key).value(key)));
  assert.deepEqual((await Promise.all(events)).map(([kv]) => kv.value.toString()), keys);
  await Promise.all(watchers.map((watcher) => watcher.cancel()));

  const lease = client.lease(30);
  await lease.put('leased').value('x');
  assert.equal((await lease.keepaliveOnce()).TTL, '30');
  await lease.revoke();
  assert.equal(await client.get('leased'), null);
  await assert.rejects(client.put('leased').value('x').lease(await lease.grant()).exec(), EtcdLeaseInvalidError);

  await client.lock('lock').do(() => assert.rejects(client.lock('lock').acquire(), EtcdLockFailedError));

  const election = root.election('node-election');
  const first = election.campaign('first');
  await first.wait();
  const second = root.election('node-election').campaign('second');
  const secondElected = second.wait();
  assert.equal(await election.leader(), 'first');
  await first.resign();
  await secondElected;
  assert.equal(await election.leader(), 'second');
  await second.resign();

  assert.equal((await root.cluster.memberList({})).members.length, 3);
  root.close();
  console.log('passed');
}

main();
