# Fuzzing

## Problem

Checksums and protobuf syntax reject nearly all random bytes, so a plain byte fuzzer never reaches the parsers behind
them, nor a request that names an existing session.

## Choices

- Targets build their input from the fuzzer's bytes: protobuf messages from their descriptors with values from small
  domains, files with recomputed checksums, snapshots by damaging a real one.
- Targets take a plain `byte[]`. `bin/test` then replays inputs without Jazzer's native library, and only `bin/fuzz`
  downloads it.
- The handshake, administrative requests and gossip run against a whole simulated node, a new one for each input, so
  that every finding reproduces. That is slow; each input carries up to 64 frames to compensate.

## Runs

Jazzer 0.30.0, one process for each target, at low priority on five cores of an overloaded machine. The counts are those
after the fixes below.

| Target | Seconds | Executions |
|---|---|---|
| `FrameDecoder` | 121 | 2,419,840 |
| `ReplicationMessage` | 121 | 5,363,066 |
| `ClientRequest` | 292 | 206,920 |
| `ClientConnection` | 292 | 10,307 |
| `ControlMessage` | 293 | 13,438 |
| `Snapshot` | 183 | 187,222 |
| `DataDirectory` | 182 | 1,123,299 |
| `BackupFile` | 121 | 125,697 |

The two whole-node targets have had far too few executions, and their coverage was still growing. Replication messages
are decoded but not delivered to a replica, which trusts its peers.

A further 180 s for each target at c04b989 found nothing, in 26.7 million executions; 45,000 of them were those of the two whole-node targets.

## Findings

| Target | Finding | Fix |
|---|---|---|
| `ControlMessage` | A descriptor whose configuration does not decode, as one in a later format would, was stored and then threw on the control loop. That reopens the node, which meets the stored descriptor again. | `ReplicaAdapter` logs and ignores it |
| `Snapshot` | An unknown lifecycle loaded, and threw at the next checkpoint | `IOException` |
| `DataDirectory` | A negative checkpoint op-number was replayed as intact | The group is `CORRUPT` |

Each has a stored input. Reading the code beside them showed two more: a snapshot whose elections name an absent session
or hold threw an unchecked exception, and a restore with `backup_revision` at its upper limit committed an activation that
the group refuses. `SnapshotTest` and `DisasterRecoveryTest` script these two. The first also has the stored input
`grant-without-a-candidate`, which a search of seeded random inputs found.

## What failed

- Jazzer overrides `-len_control=0`, so the first runs spent a minute on inputs of under 40 bytes. `bin/fuzz` starts a
  new corpus with random inputs of 512 bytes.
- `DataDirectory` first required the commit number to lie within the log. The storage does not interpret that number;
  the replica asserts it when it starts. The requirement was dropped.
