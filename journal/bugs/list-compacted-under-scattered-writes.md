# A list on a full node ends as compacted under writes to many keys

**Found by** an independent reviewer (a model), as a regression of [logged allocations](../decisions/memory-allocations.md) from 0.3.0.

**Cause.** `ListedRevisions` replaced the slowing of writes. It keeps one former value per changed key, so it ends a list once 2% of the heap in different keys has changed. All tests overwrote one key.

**Fix.** A list that names its revision in a request is *continued* (`ContinuedLists`), and each member tells the others of its pages. Its former values may take twice the history limit. Beyond the limit itself, `ListThrottle` lets puts add
`limit / 2 * t / (t + 10 s)` after the time `t`. That never reaches the bound, and gives a short list the highest rate. So no put is slowed to that rate unless the list would otherwise have failed; before that, only the unapplied puts are limited to the remaining room.
While a list is continued, a compaction covers at most 65,536 changes, because a longer one ended all lists.

| Option | Why not |
|---|---|
| Serve the list from a checkpoint | It would delay no write, and is the better end state. It needs a checkpoint at the list's revision on the member that gets each page, an index into it, and reads that wait for a disk. Not built. |
| Count a large first page, as 0.3.0 did for 2 s | A consumer that polls the first 100 keys of a queue would slow its producers for ever. A first page is the same request whether or not a second follows. |
| Slow the puts without a time limit | One reader of single keys would be an outage. |
| A constant rate until the time limit | For 700 MB of keys in a heap of 1 GiB that is 16 KB/s, also for a backup that needs only seconds. |

**Wrong guess.** Each member first reported the lists that it served. In two simulated runs the puts stayed slow for 20 and 26 s after the last page, presumably because a member that had served an earlier page still expected the next.
Now the latest page on any member sets the timeout of the revision, and those runs pass.

**Cost.** Under such writes a list can make puts time out, for 60 s plus 1 s per MiB of keys, and an abandoned one for 30 s. Deletions and ephemeral keys never wait, so they can still end a list.

**Tests.** `MemoryPressureTest.listOfAFullNodeCompletesUnderScatteredWrites`, `listOfSingleKeysDelaysScatteredWritesOnlyForALimitedTime` and `readersOfFirstPagesDelayNoScatteredWrite`.

**On real processes,** in one run on four cores of a busy machine: three nodes of 0.2.0 with 256 MiB were filled with 164,987 keys of 1,000 bytes, killed, and started with this release and the same heap. All loaded, at 125% of the present limit.
A list of 1,000 keys per 100 ms then completed in 19 s under random overwrites. The puts fell from 2,600 to 180 per second on average, none failed, and they were at 3,700 afterwards.
