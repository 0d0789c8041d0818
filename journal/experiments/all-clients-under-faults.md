# All clients and the etcd API under faults

A tester (a model) that had written none of the product listed the promises of the brief and the manual, and wrote [a recorder and a checker](../../docs/development/client-record.md) for them.
`check-promises` uses only the Java client. This release adds three clients, the agent, warm handoffs, read leases, shared read rounds and a new renewal path, and no record had had them together.

## Promises

| Source | Promise | Checks |
|---|---|---|
| Brief | An acknowledged write is never lost or reordered | `durability`, `client-order` |
| Brief | An unacknowledged write applies once or not at all | `at-most-once`, `unknown-outcomes`, `one-cause-per-revision` |
| Brief | Reads and writes fit one order that agrees with real time | `real-time-order`, `current-reads`, `leased-reads` |
| Brief | The minority side refuses | `minority-refuses` |
| Brief | One leader per election, one owner per shard | `one-leader`, `one-shard-owner`, `token-names-its-holder` |
| Brief | Tokens increase | `increasing-tokens` |
| Brief | A recovering or new replica does not vote or answer | Only by its effects: the checks above, with empty disks, old disks, moves and resizes |
| Manual | Results of key calls; a refused write never applies | `compare-and-set`, `atomic-transactions`, `atomic-increments`, `deletions`, `consistent-paging`, `not-applied` |
| Manual | A watch delivers each change once and in order, or fails | `watches`, `watches-complete`, `audit-complete` |
| Manual | A call ends, with a documented error; the cluster recovers by itself | `calls-end`, `documented-errors`, `automatic-recovery` |
| Manual | A fenced write applies exactly while its grant is current | `stale-token-fenced`, `fenced-write-within-grant`, `current-token-accepted` |
| Manual | A shard moves only after its release callback; callbacks alternate; a loss is final | `shard-moves-after-release`, `alternating-shard-callbacks`, `loss-is-final` |
| Manual | Every shard gets an owner, and observers follow | `all-shards-owned`, `shard-observations`, `owner-table-matches-revision`, `current-leader-reads`, `ordered-leader-observations` |
| Manual | No session ends early or by an agent's error, and a live one survives outages | `no-early-expiry`, `sessions-survive-outages` |
| Manual | An exit beside an agent ends a session; its keys disappear in one revision | `exit-ends-sessions`, `ephemeral-keys-disappear`, `session-ends-in-one-revision` |
| Manual | A cancelled etcd release removes no later acquisition | `etcd-lock-keeps-its-key` |

Not checked here: the brief's rates, sizes and recovery times; one group per namespace, except by its effects; the replacement of namespaces; backups; caches; reads at past revisions, except as pages;
limits and budgets; pins, drains, weights, reservations and standbys as placements; the bound on a silent worker's expiry; `elect` and `shards join`.

## Method

- **The conformance adapters are the workers.** They already map one line protocol to each client's public API, so the load is written once. Each client then addresses only one namespace, and Python's blocking API is not used.
- **Questions instead of clocks.** An adapter reports no times. A holder violates exclusion if it confirms a grant when asked after any process has reported a greater token. A paused worker answers its queued questions at once when it resumes.
- **Packets are dropped by a router.** The fault proxy cannot tell the source of a TLS connection. With one network namespace per host, a partition also cuts the etcd gateways and the agents.
- **A corruption must be a violation wherever it is planted.** An earlier checker's self-test missed two corruptions on some seeds. Here each one first selects a position at which the record proves it wrong: a stale read, for example, only after the newer value had been reported.

One wrong guess: the checker at first required a fenced write to precede the next token, and reported 191 writes under etcd locks. An etcd waiter gets its token when it is queued, not when it leads.
The check for locks now requires that the writer's key is the oldest at the write's revision.

## Runs

All processes shared four saturated cores, so many calls with short timeouts failed even between faults.

| Commit | Seed | Options | Faults | Key calls | Acknowledged | Grants | Violations | Self-test |
|---|---|---|---|---|---|---|---|---|
| a842454f | 1 | `--duration 40` | 30 | 83,379 | 44,813 | 1,354 | 0 | 48 of 48 |
| a842454f | 2 | `--duration 150` | 102 | 237,725 | 105,040 | 3,405 | 0 | 49 of 49 |
| a842454f | 3 | `--fault-interval 7` | 54 | 176,895 | 94,599 | 2,802 | 0 | 49 of 49 |
| 67d436c3 | 4 | `--duration 150 --fault-interval 6` | 76 | 239,180 | 149,727 | 4,577 | 0 | 49 of 49 |
| 67d436c3 | 5 | 100 s of network and worker faults, with C2 | 59 | 177,346 | 124,374 | 3,819 | 0 | 49 of 49 |
| e82058a5 | 6 | 100 s without worker faults, bursts of 10,000 calls, one event loop | 17 | 498,761 | 242,005 | 2,513 | 0 | 48 of 49 |
| e82058a5 | 7 | No network faults | 65 | 128,528 | 72,554 | 3,546 | 0 | 48 of 49 |
| 99c7f6bc | 8 | `--duration 150 --fault-interval 6` | 80 | 237,350 | 147,417 | 4,426 | 0 | 49 of 49 |
| 99c7f6bc | 9 | 130 s of network faults and administration, `--rate 60` | 32 | 310,826 | 242,363 | 4,683 | 0 | Not run |
| 9e926e20 | 10 | `--duration 130 --fault-interval 5`, on a machine with a load average of 70 to 87 | 66 | 151,951 | 24,966 | 371 | 1 | 49 of 49 |
| b99940bf, the release's code | 11 | `--duration 75`, on eight cores of a machine with a load average of 77 to 114 | 50 | 95,967 | 26,436 | 686 | 24 | 49 of 49 |

- In seeds 6 and 7, one corruption had no position, because the run lacked that kind of fault. Twenty further rounds on the record of seed 1 reported 980 of 980 corruptions.
- Seed 6 made nodes refuse thousands of calls that had waited too long for their event loop. No refused write applied, and each client's writes kept their order.
- In seed 10, the keys of one etcd lease remained after its revocation had been refused. The other abandoned sessions of that namespace expired, so something still renewed it, although all nodes had restarted.
  That was the adapter, which relied on a cancellation to stop its renewals. In a directed test, 10 of its 150 leases went on renewing, and exactly those remained. With a flag, none of 150 did.
- **Seed 11 failed.** All 24 violations are of `current-leader-reads`, and those inspected follow [one resignation that the Go client reported as confirmed](../bugs/resignation-confirmed-by-failed-close.md) although it had not applied. That bug was fixed after this run, which was not repeated.
  The other 41 checks passed. No administrative command succeeded during that run's faults, so moves, resizes and evictions were last checked at 99c7f6bc.

## Further tests

| Test | Result |
|---|---|
| An earlier tester's record of Java and etcd clients without TLS: 1,191,645 calls under an overload at e82058a5, and 425,049 from 200 clients at 99c7f6bc | No wrong answer. The first run found [a write that waited for its client's reads](../bugs/first-write-waits-for-reads.md). |
| `runWorker` in all four languages, with 120 shards: 90 kills, stops, pauses, partitions, evictions and takeovers, also of a paused process, beside node faults | 4,682 grants. No two owners, no write fenced in a handoff, and every replaced process returned. |
| Reading `IterationBudget`, the renewals on peer links, `SharedReads` and `ReadLease` | No way to a wrong answer was found. A refused attempt is dropped, and request numbers order writes at their execution. |

## The check can fail

A self-test does not show that the load reaches a defect. So one run of 70 s, with `--faults network,workers`, used nodes with four defects:

| Defect | Violations |
|---|---|
| A primary answers reads without a round | `real-time-order` 5,825, `current-reads` 5,064, `minority-refuses` 187, `leased-reads` 4 |
| A client's last write executes again when it is repeated | `one-cause-per-revision` 170, `at-most-once` 131 |
| A short session expires after half of its TTL | `one-shard-owner` 819, `no-early-expiry` 29, `etcd-lock-keeps-its-key` 10, `one-leader` 4, `shard-moves-after-release` 2 |
| A fence accepts earlier tokens | `stale-token-fenced` 2,671, `fenced-write-within-grant` 44 |
