# A Python worker with many shards missed its renewals while it left

## Symptom

A worker with 65,536 shards and a TTL of 10 s left its set. Its event loop stalled for 10.5 s, so every handoff became a loss, and the session's election ended too.

## Cause

Each lost grant started three tasks at once. About 200,000 tasks then ran in a few iterations of the loop, and each full garbage collection took up to 2 s.

## Attempts

The machine had a load average of 30 to 40 on 32 cores. Each cell is one run.

| Version | asyncio | Blocking |
|---|---|---|
| Before, at the lowest priority | All lost; longest stall 10.5 s | All lost |
| 1. The leave ends 64 grants per iteration; at the lowest priority | 4,671 lost; 3.8 s | 30,337 lost |
| 2. The same, and each batch waits behind the executor's earlier callbacks | 1,020 lost and 5.4 s; in another run none and 1.9 s | 34,260 lost |
| 3. Every loss is queued, and the releases start in such batches | None lost; 0.8 s; the leave took 14.6 s | None lost; 25 s |

The first two attempts passed the existing test, but throttled the wrong place. Counters showed 61,000 pending releases although the leave had started few: the set answers the start of a leave with a release request
for every shard, and that path had no limit. A drain, a second worker's join and a passed deadline take it too. The fix therefore sits where all losses meet, and at most 321 releases were pending.
Each grant still becomes invalid at once.
