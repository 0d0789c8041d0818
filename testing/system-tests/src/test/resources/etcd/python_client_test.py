"""Uses python-etcd3 against the endpoint in the first argument. Exits with 0 if every assertion holds."""

import sys

import etcd3

host, port = sys.argv[1].split(":")
client = etcd3.client(host, port, timeout=30)

first_revision = client.put("python/a", "1").header.revision
client.put("python/b", "2")
value, metadata = client.get("python/a")
assert (value, metadata.mod_revision, metadata.version) == (b"1", first_revision, 1)
assert [value for value, _ in client.get_prefix("python/", sort_order="descend")] == [b"2", b"1"]
assert client.replace("python/a", "1", "3")
assert not client.replace("python/a", "1", "4")
assert not client.put_if_not_exists("python/a", "5")

events, cancel_watch = client.watch_prefix("python/", start_revision=first_revision, prev_kv=True)
assert [next(events).value for _ in range(2)] == [b"1", b"2"]
assert next(events).prev_value == b"1"

lease = client.lease(30, lease_id=4242)
client.put("python/leased", "x", lease=lease)
assert (lease.id, lease.granted_ttl, list(lease.keys)) == (4242, 30, [b"python/leased"])
assert lease.refresh()[0].TTL == 30
lease.revoke()
assert lease.remaining_ttl == -1
assert lease.refresh()[0].TTL == 0
assert [type(next(events)) for _ in range(2)] == [etcd3.events.PutEvent, etcd3.events.DeleteEvent]
cancel_watch()

with client.lock("python-lock", ttl=30) as lock:
    assert lock.is_acquired()
    assert not client.lock("python-lock").acquire(timeout=0)
assert not lock.is_acquired()

assert sorted(member.name for member in client.members) == ["n1", "n2", "n3"]
assert client.status().leader.name in ("n1", "n2", "n3")
assert list(client.list_alarms()) == []

compact_revision = client.put("python/a", "6").header.revision
client.compact(compact_revision)
try:
    next(client.watch("python/a", start_revision=first_revision)[0])
    raise AssertionError("a watch of compacted history succeeded")
except etcd3.exceptions.RevisionCompactedError as error:
    assert error.compacted_revision >= compact_revision
assert client.delete_prefix("python/").deleted == 2
print("passed")
