# Balancing shards by load

## Problem

The planner evened out shard counts. With Zipf loads, `bench ownership` left the busiest of 100 workers at [1.55 to 1.91 times the mean](../experiments/ownership-baseline.md).
The goal is 1.15 within 60 s, with few moves, and then none. Each move costs a warm-up, so oscillation is worse than imbalance.

## Reports

| Option | Result |
|---|---|
| Log the loads | 65,536 values per interval in the log. Not built. |
| A request of its own | Doubles the requests of 20,000 small workers, and needs its own forwarding and retries. Not built. |
| 4,096 loads in each renewal | A frame above 4,096 bytes needs a buffer from the node's budget, so a full node would delay renewals. Dropped before it was built. |
| **512 loads in each renewal, and another renewal after 100 ms while more remain** | Chosen. A worker with 65,536 shards sends 10 requests of 3.6 KB per second, and needs 13 s for a round. |

Unchanged loads are sent again, so a new primary needs no way to ask for them. An invalid load must not cost a session, so the renewal succeeds and names it in `load_error`.
A report only writes to arrays. A sweep copies the averages into the planner's model every 1 to 5 s, by the size of the set, as integers with a mean of 1,000. Sums of floats would drift for ever after one load of 10³⁸.
A set without reports has 1,000 for every shard, so one `WorkerOrder` serves both kinds of set, and the shards of a failed worker go to the least loaded ones, the heaviest first.

One flag per set is logged. Without it a new primary would see a worker with one hot shard as nearly empty, and even out the counts.
It is [set at the first review](../bugs/view-changes-postpone-first-balancing.md), not at the first report.

## Moves

A worker's **share** is the mean per weight. Shards that exceed the share of the largest remaining worker are left out with that worker, as are workers that pins or limits keep away from it.

- **Relief:** a worker above 1.10 gives the lightest shard that ends its overload, or else the heaviest that fits, to the least loaded worker, until it is at 1.05.
- **Exchange:** two shards of 0.6 on one worker fit nowhere if all others are near 1.0. One moves anyway, and its receiver passes lighter ones on. The whole sequence is rolled back in the model unless it gains 5%.
- **Fill:** with a threshold on the busiest worker alone, the 101st worker would stay empty. So one below 0.75 is filled to 0.95.

## What failed

The property test draws 2 to 24 workers, 10 to 59 shards each, an exponent from 0.3 to 1.4, and in a third of the runs weights from 1 to 4. It runs the real state machine in simulated time.

| Version | Result |
|---|---|
| An exponential average of 15 s; moves after 5 s of overload; a donor receives nothing for 30 s, doubling with each reversal; a cooldown of 60 s | 5 of 20 shifts missed 1.15 after 60 s, with up to 2.75. Alternating loads still made up to 763 moves of 1,140 shards in the second 10 minutes. |
| An average of two windows of 15 s; moves after 20 s, doubling with each cycle of giving and receiving | No move in the second 10 minutes in 20 of 20 runs. 3 of 20 shifts and 1 of 20 constant loads still missed. |
| Shares from the sorted shards, not from the heaviest shard of each worker | 5 of 100 constant loads and 6 of 100 shifts missed, all with exponents above 1.1. |
| A shard may move on within the call that moved it; a cooldown of 15 s | No constant load of 150 missed, and 2 shifts did. Constant loads moved 10% of the shards. Noise of 50% per report moved 3% in 10 minutes. |

- **Blocking the receivers was the wrong damper.** The load piled up on the few workers that were not blocked, which then gave it away too. Delaying the trigger stops once the delay exceeds the period, and never prevents the correction of a lasting overload.
- **An exponential average remembers too long.** A shard of 20 shares still counts for a third of a share after 60 s.
- **A cooldown does harm during a shift.** Moving the heaviest shard first picks those that are still rising, and the cooldown then holds them on one worker. The delay of 20 s lets the averages settle first.
- **A shortcut for steady loads,** after 5 s without a change, moved a shard for a burst of 6 s: the average is flat from the end of a burst to the end of its window. Now only a set's first review and a nearly idle worker skip the delay.
- **The gain of an exchange** was first measured against the donor's whole load. An oversized shard then moved and displaced ten others, where moving its nine neighbours was enough.
- **Spreading to a new worker** took the shard of the busiest worker, which was the oversized one.

## Cost and limits

In process, on a machine with a load of about 60 on 32 cores, for 65,536 shards with Zipf 0.55 and 20% of noise:

| Workers | CPU per sweep, every 5 s | Longest step | Moves | Ratio |
|---|---|---|---|---|
| 600 | 17-33 ms | 2-9 ms | 1,036 at once, 71 more in 90 s | 1.80, then 1.11-1.19 |
| 20,000 | 215-324 ms | 13-18 ms; 41 in the first round of moves | 17,324 at once, 3,113 more in 90 s | 2.80, then 1.22-1.34 |

The first version computed the shares with streams over the workers' views, in the same call as the sweep and the moves, and had steps of 40 to 132 ms.

- With three shards per worker, the shards are too coarse for 1.15, and noise keeps moving some.
- A lasting overload is tolerated for 20 s, and for up to 320 s on a worker that has oscillated. The shards of a failed worker go to their standbys whatever the load, and are balanced after that delay.
- Loads that alternate more slowly than every 50 s freeze the placement in some state. Faster ones [count with their mean](../bugs/alternating-loads-stay-unbalanced.md).
- Until its first sweep, a new primary places free shards by count.
- Workers at their maximum exchange nothing.
- With a TTL above 45 s, an average rests on one or two reports.

[The measurements on real processes](../experiments/load-balancing.md) are separate.

## Shifting loads on real processes

Twelve Python workers held 240 shards on `viewstamp dev`, and reported Zipf 0.55 loads with 10% of noise every second. The loads were permuted twice, 100 s apart. This is one run, on a busy machine.

| After | Busiest worker's load, relative to the mean | Moves | At (s) | The ratio after 60 s, and until the next shift |
|---|---|---|---|---|
| The start | 1.52 | 8 | Until 16 | 1.08 |
| The first shift | 1.44 | 6 | 26 and 30 | 1.07 |
| The second shift | 1.30 | 9 | 23 to 33 | 1.08 |

No shard moved twice after a shift.
