# Long requests run in slices

**Problem.** The default quota holds six million small keys. One request on them held the event loop for seconds, and with it the
renewals and the replication of every group of that loop.

**Measurement.** One `NamespaceService` without a network, 6,000,000 keys of 8 bytes with values of 2; the longest task of the loop in
thread CPU time, including the encoding of the response but not collector pauses or the copy into a socket. One run of each version, after
a warm-up at 50,000 keys, on a heavily loaded 32-core VM. Before, the stall was the whole time.

| Request | Before, ms | Stall now, ms | Whole time now, ms |
|---|---|---|---|
| Counted page at a revision 3 million changes ago | 5,192 | 1.3 | 406 |
| Its next page | 269 | 1.6 | 20 |
| Page at the revision before a deletion of all keys | 5,944 | 1.3 | 694 |
| Full page | 4.5 | 2.4 | 6.3 |
| Filtered range | 143 | 0.8 | 231 |
| Sorted range, limit 1 | 286 | 1.1 | 336 |
| Sorted range, no limit | 4,513 | 3.9 | 736 |
| 32 range comparisons and 32 ranges, as a read | 11,604 | 1.1 | 13,440 |
| The same as a write | 9,963 | 1.5 | 15,093 |
| Deletion of all keys | 1,845 | 1.6 | 3,021 |
| The same, rolled back | 4,646 | 2.1 | 5,930 |
| Put of a key that was written together with that deletion | 38 | 0.1 | 0.1 |
| Watch of the deletion, in fragments | | 2.0 | 2,196 |
| The same in one frame of 120 MB | 2,033 | 24 | 2,454 |
| End of a session that owns all keys | 5,488 | 2.5 | 6,769 |
| `get_session` with those keys, 60 MB | 331 | 15 | 480 |
| Snapshot with 6 million changes | 19 | 1.5 | 1.5 |
| Their compaction | 5.2 | 8.6 | 8.7 |
| `list_sessions`, a million sessions | 206 | 82 | 82 |
| Snapshot, a million sessions | 238 | 99 | 99 |

**Options.** A limit on the work of a request would refuse what the last release accepts. A worker thread would need no resumable
code, but the simulator cannot find a data race, and status, budgets and watches all read the key store. So each such operation is a
`ResumableTask`, whose step handles 1,024 records. Long requests took up to 60% more CPU time in these runs.

- **Reads** (`Scans`) start on the live tree. Only if a write arrives between two steps is a snapshot taken, so short reads cause no copying.
- **Entries** (`ApplyQueue`) keep their changes pending between steps. Later entries and confirmed reads wait behind them: another member may
  have finished the entry and shown its result, so the old state would be stale. Renewals pass, unless an entry in the log may end or open
  their session. Any revocation used to send all renewals through the log, which would have made them wait too.
- **Past revisions** used one `TreeMap` of the changed keys for the last range and revision, which two listings would rebuild in turn.
  `HistoryIndex` sorts each block of 2,048 changes once for all readers, in 4 bytes per change, and a page merges the blocks.
- **Sorting** keeps only one page of records, and `LongDeque` has copy-on-write pages, because doubling or copying it was itself a stall.

**What remains.** Sessions have no snapshot in constant time. An array in place of the linked hash table was expected to gain a factor of
twenty, and gained 2.5. A response that must be one frame is still copied in one step.

Half of the simulator's runs use steps of one record. There a slice ends after eight unfinished steps, because simulated time need not
advance within a task.
