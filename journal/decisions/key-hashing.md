# One shard count for workers that hash keys

## Problem

`getShardIndex(key, count)` maps a key to a shard. After a resize from 64 to 128 the set accepts joins with both counts, on purpose, so that workers need no new configuration.
A deploy that then changes the count has old workers hashing with 64 and new ones with 128. One key maps to two shards, each with a valid owner and a valid token, so fencing does not help. A review of the design found this trace.

## Options

| Option | Result |
|---|---|
| Refuse a join whose count differs from that of any member, in every set | Safe by default, but breaks the rolling deploy after a resize that the manual of 0.3.0 describes. Most sets number real things, such as partitions, and do not hash. |
| Mark a client once it has called `getShardIndex` | The hash is a static function that routers use too, and a worker may join before its first call. |
| Store a hashing count beside the shard count | A resize would then add shards to which no key maps, or remove some to which keys do. No use for two counts was found. |
| **The join declares that the worker hashes, and the set stores one flag** | Chosen. The hashing count is the shard count. |

## Rules

- While the flag is set, earlier counts are refused, also from workers that do not declare hashing: they may be an older build of the same program.
- A resize needs a set without members and without held shards. A member without grants counts, because it would get some. A held shard counts, because its revoked owner may still work.
- A set that was never resized takes the flag while it runs, so a rolling deploy can add the option. A resized set first needs all members to have joined with the present count, which each member therefore stores.
- A join into a set without members and held shards sets the flag anew, so an application can stop hashing.

## Cost

A new count needs a full stop of the workers. The option is off by default, so a worker that hashes without it is unprotected; the documentation of the hash says so. A primary of 0.3.0 ignores the field, also when a newer backup forwards it.
