# Packages and command handlers of the state machine

## Problem

In 0.3.0 `statemachine` was 100 classes in one package, and 40 of them formed one dependency cycle. A command was dispatched by
11 switches in seven files, most with a `default` branch, so a new command compiled although it had no cost estimate. About 45
conditions compared the feature level with a literal or read a flag named `hasLevelThree`; none said which behaviour it guarded. Shard
planning, renewal ages, stream fan-out and memory admission are all due for replacement, and each would have edited the same few files.

## Decision

The packages are by feature, and have no cycle; ARCHITECTURE.md lists them. The move was one commit of nearly pure renames, so that other
branches could rebase across it. A script on the compiler's syntax trees made public exactly the members that another package used. The cycles were
removed afterwards.

| Cycle | Options | Choice |
|---|---|---|
| `NamespaceState` executed commands, whose code needed `NamespaceState` | An interface for the state; or move the execution out | `LogExecutor` and the handlers are above the state. An interface would have repeated nearly every field. |
| `Session` held its elections and shard sets | Marker interfaces with casts; one package for all three; an index in each owner | `SessionIndex` in `Elections` and `ShardSets`. It costs a hash lookup per access and a slot per session that has any; every session loses two fields. |
| `Elections` called `ShardSet` | | The interface `ElectionGroup`, with seven methods |
| `ShardSets` created `LevelOneShardSet` | Leave it in `shards`; inject it | A factory for `UnmanagedShardSet`. A sealed class cannot permit one in another package without a module descriptor, hence that intermediate class. |
| `Transaction` and `SessionTable` recorded acquisitions | | `legacy.Acquisitions` owns that state and its part of the snapshot |
| Features asked `NamespaceState` for the level | | `FeatureLevelSource`, with one method |

`legacy` is above the features and below `namespace`, so no feature can depend on it. Two remnants stay in `sessions`: the per-session
numbers of acquisitions, and the fields that lock holds use. Short branches on a level stay where they apply.

A `CommandHandler` has the validation, the primary's additions to the entry, the cost, the priority and the execution of one family. One class
per command was rejected: most of the 21 commands need a few lines, and those of a family share their helpers. `CommandHandlers` fails to load unless each
command has exactly one handler, which replaces the compiler's check of an exhaustive switch.

The required level is not in the handlers, although that was the plan. The Java client checks it too, and cannot depend on `statemachine`, so
it stays once in `protocol.FeatureGate`. Reads are still dispatched by switches in `Reads`, `RequestValidator` and `GroupService`.

## The refusal that was recognized by its text

A member without memory makes the primary replace a transaction's large reads with a read at revision `Long.MAX_VALUE`. The primary turned the resulting
`FUTURE_REVISION` into `QUOTA_EXCEEDED` if its message began with that number.

- A new field in the failure would be exact, but cached results are replicated state, so it needs level 4 and a second rule for level 3.
- "No read of the request is in the future" errs on a healthy cluster: a retry of a real `FUTURE_REVISION` would become a refusal once the revision
  has advanced.
- Chosen: the failure is a refusal if the request has no read at an explicit revision; or if this attempt was rewritten and none of its reads is in the future.

That differs from the text only during a shortage, and only for a transaction that reads at an explicit revision. It can then get the
other of the two codes; with both, nothing was written.

## Cost

Flat gets and puts bypass the handlers. One thread called `NamespaceService` with an in-memory log: 10,000 skewed keys, values of 100 bytes, batches of 16,
decoding included, no client table. Each figure is the median CPU time of 300 passes after 300 of warm-up. The versions alternated on a busy machine.

| | 0.3.0, four runs | After the split, four runs |
|---|---|---|
| Put, ns | 506, 478, 488, 827 | 443, 662, 478, 447 |
| Put, bytes allocated | 832, 792, 720, 792 | 752, 752, 720, 752 |
| Get, ns | 161, 264, 192, 250 | 221, 190, 219, 156 |
| Get, bytes allocated | 745, 745, 745, 745 | 745, 745, 713, 745 |

The differences are within the noise. Other commands gain up to six lookups in an `EnumMap`, which were not measured.

Java has no visibility between a package and the world, so fields that were package-private, such as those of `NamespaceState`, are public now.
