# The read path, execution and the Java client

**Question.** What do the steps C of [request-path-skeleton.md](request-path-skeleton.md#the-conversion) gain, each by itself, and what does a read lease gain?

**Answer.** Shared batches of gets save about 11% of the nodes' CPU time, and a read lease 7% more. The client and the generator together save about 14% of theirs.
Changes to execution gained nothing that could be told from noise. These steps are far from doubling the throughput: most of the time that remains belongs to the 17% of writes.

## Method

`capacity` with 8 clients, saturated. Three nodes with one loop each and the generator shared four cores of a 32-core VM whose load average was 30 to 120. There is no hand-over between loops
in this setup, and its iterations are about ten times as long as on twelve cores. So the figures are indications, and only their ratios count.

Separate runs were useless: the same generator took 5.7 and 7.5 µs per operation two minutes apart. Two methods gave both variants the same noise:

- **Switching.** A patch changed the variant every 1.5 s in all nodes of one warm cluster. Each period's figure is the CPU time of the nodes without their compilers, divided by their requests.
- **Side by side.** Two clusters and their generators ran on the same four cores at once, for 100 s and then 10 measured seconds.

These runs were stopped after the saturated step, so their histories were not checked. No operation failed.

## Gains

| Switching, 13 or 14 periods each | Median µs per operation | Range | Against the first row |
|---|---|---|---|
| A batch and a round per group | 7.20 | 5.9-9.3 | |
| [Shared batches](../decisions/shared-reads.md) | 6.41 | 5.2-7.8 | -11% |
| Batches per group, with a 200 ms [read lease](../decisions/read-leases.md) | 5.87 | 4.8-8.4 | -18% |
| Shared batches, with that lease | 5.96 | 4.7-6.8 | -17% |
| Shared batches, and `History` without its search | 6.31 | 5.0-8.1 | -12% |

| Switching, 21 or 22 periods each | Median µs per operation | Range |
|---|---|---|
| Shared batches, and `History` with its search | 6.40 | 5.3-7.8 |
| Without that search | 5.70 | 4.9-8.0 |
| That, and backups that execute late | 6.01 | 4.7-7.4 |

The search has about 2% of the profile, so the 11% between the first two rows is mostly noise. That is also a warning about the table above.

| Side by side, three times | Before, µs per operation | With shared batches, `History` and the client's changes | Change |
|---|---|---|---|
| Nodes | 10.33, 12.77, 9.97 | 9.05, 9.70, 9.04 | -12%, -24%, -9% |
| Client and generator | 6.78, 7.51, 6.27 | 5.84, 6.05, 5.67 | -14%, -19%, -10% |

The client's changes were measured only together. It encodes gets and puts without a `Request.Builder`, parses small responses from a reused array, and bounds its
decaying peak by a tangent before it calls `exp`. The generator has one future less per operation, and writes ASCII strings into the history without copies. The history has the same records as before.

| Read lease: 3 namespaces at 5,000 ops/s, alternating on one cluster | Read p50 (ms) | Read p99 (ms) | Write p50 (ms) |
|---|---|---|---|
| Off | 1.08, 0.74, 0.64 | 9.0, 4.5, 5.3 | 1.9, 1.5, 1.2 |
| 40 ms | 0.31, 0.28, 5.3 | 2.0, 1.5, 13.8 | 1.1, 1.0, 14.3 |

Other processes disturbed the last run, as its writes show. The checker passed all six histories.

## What failed, or was not built

- **Backups that execute late.** A backup without readers executed its entries only every fourth tick or after 64, so that one visit to the group's state served many. It gained nothing, and is not in the code.
  The likely reason is that most misses of a write are its own record and its client's entry, which no batch shares. With shorter iterations it may gain more.
- **`KeyWrite` as a reused view of the entry** was not built. Its decoding has about 0.5% of the profile.
- **`ClientTable` in one array per client** was not built. The table has about 2.5%, of which that would save one miss in three.
- **Writes that bypass `RequestQueue`** were not built. That queue keeps tenants fair, and dispatches at once when it is empty.
- **Flat decoding of responses in the client** was not built. Every completion and the raw API take a `Response`, and its parser has about 7% of the generator's time.
- **A wrong guess: that the profile names the expensive methods.** With the nodes' trap limits, cold branches are compiled too, and samples fall on their calls. `History.tagCurrentResult` had 1.4% in a workload that almost
  never calls it. `-XX:+DebugNonSafepoints` corrected most of that in the nodes. The generator's profile still gave 15% to `RouteTracker.installRoute`, which runs once per namespace.

## Distance to the roofline

The skeleton needs 0.56 µs per operation, and the nodes about ten times that. After these changes, no method has more than 5% of their profile. The largest in these areas is the first access to a
key's record, at 4%, which the skeleton pays too. Answering gets takes 7%, and executing writes on three replicas 14%. Removing both entirely would gain a factor of 1.3.
