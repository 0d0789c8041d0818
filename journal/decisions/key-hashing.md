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

## The default, from feature level 5

The flag was off by default, so a worker that hashed without it [was unprotected](../bugs/undeclared-key-hashing.md). Now the unsafe case needs the declaration: `hashes_no_keys`.

| Option | Result |
|---|---|
| Turn `hashes_keys` on by default | Earlier clients would stay unprotected, every resize under running workers would be refused, and a cluster of 0.3.0 would refuse every default join. |
| Read an explicit `withKeyHashing(false)` as the declaration | Go's zero value and Python's default cannot tell it from an absent option, and programs of 0.4.0 pass `false` without meaning it. |
| Admit the join, and grant it nothing until the other count has left | A rolling deploy would report success while its last old worker owns every shard. |
| Refuse the declaration below level 5 | Workers that have it could not start during an upgrade. Ignoring it errs on the safe side: they count as undeclared. |
| **Refuse a join whose count differs from another worker's, unless both have declared** | Chosen. A resize stays possible, because workers that keep one count keep one mapping. |

`JoinCounts` compares a join with the members, and with the revoked owners of held shards. Two cases come from upgrades:

- Level 4 allowed mixed counts. Refusing every join into such a set would keep crashed workers out, so a count that an undeclared worker already has is accepted.
- A member from below level 4 has no recorded count. The first resize of its set supplies it. In a set that was resized earlier it stays unknown and excludes nothing, because the alternative is to refuse every restart until all such workers have stopped.

## Cost

A new count needs a full stop of the workers, unless all declare that they hash no keys. A join into a resized set scans its members. A primary of 0.3.0 ignores `hashes_keys`, also when a newer backup forwards it.
