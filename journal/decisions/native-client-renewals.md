# Renewals, transfers and refusals in the Go, Python and Node clients

**Problem.** These clients [lost their grants to their own traffic](../bugs/native-clients-starve-renewals.md). A renewal was a call like any other: it had a queue, a window and a timeout, and its lateness moved all calls.
They also discarded late acknowledgements, sent one resignation per lost shard, and reset their backoff at each result. All three now have one design, with the rules of the [protocol](../../docs/reference/protocol.md#sessions).

## The design

| Part | Job | Replaces |
|---|---|---|
| `Renewer` | The attempts of one session. Each takes the ready connection that is not suspected, has no unanswered renewal and carries no transfer. | The queue of renewals, `Duplicate`, and the replacement after half of the TTL |
| Progress | Part of a large frame, `upload_progress` or a result after over 250 ms shows a transfer. A stall counts from the last of these. | A stall that counted from the last result |
| `OverloadControl` | One pause per window of refusals, and a backoff that eight results halve | A backoff that each result reset |
| `ResignationQueue`, `Lateness` | One `resign_shards` after a timely renewal | One `resign` per shard, and the timer that sent `ACQUIRE_FAILED` |

## What each part gains

Each row turns one part off in the Python client, and runs `test_slow_paths.py` in virtual time with five seeds. All five runs agreed.

| Without | What fails |
|---|---|
| Progress | A put of 1 MiB at 200 KB/s, and a get of 1.5 MB at 250 KB/s |
| 250 ms more silence before a ping, while 16 KiB are in flight | That put, and 80 puts of 10 KB at 100 KB/s |
| Expected responses in the window | Far more than 1 MiB of responses is requested for calls that time out. |
| Closing a former member's connection that still transfers | That get, after 500 ms of silence of its first member |
| Closing a connection that delivers only abandoned responses | The next put after 1,000 unexpectedly large gets |
| The hedge, or the connection for renewals | A TTL of 2 s beside 1.5 MB of puts to a single node |
| Shedding the calls of a backlog that are too late | At three times the link's rate, 149 puts succeed instead of 699 (one seed). |

The clients from before this change fail the conformance cases `slow-link`, `late-acknowledgements`, `passed-deadline` and `lasting-lateness`. They pass `overload-delay`.

## Options that were not taken

- **A connection for renewals from the start** adds half to the connections of a fleet. The standby connection is usually idle, so only a client of a single node, or one with transfers on both, opens a third.
- **A small first window of bytes** would bound the wait of a ping. By reasoning it never grows on a path whose round trip exceeds the target delay, so the minimum stayed at 1 MiB.
- **Keeping all attempts open**, as Java does, lets two copies share a slow link. Java's put of 1 MiB transferred 1.9 to 2.1 MB and took 4.6 to 4.8 s. Closing the abandoned one takes 1.4 MB and 3.4 to 3.7 s.

**A wrong guess.** Progress alone was expected to fix the large calls, and did so in virtual time. On processes five of six still failed. The tester's proxy can be silent for 650 ms before its first bytes, like a lost packet.
That caused one failover, after which two copies shared the link and both missed the timeout.

## Cost

256 callers in a closed loop of puts and gets, on a busy machine, old and new alternately. This preceded the shedding and the first window of 128 calls.

| Client | CPU µs per call, before | After | Longest wait at the first pause of the primary, before and after |
|---|---|---|---|
| Go | 17.4, 16.2, 15.8 | 16.0, 14.8, 14.9 | 150 and 128 ms |
| Node | 17.3, 18.0, 21.6 | 17.3, 21.1, 19.8 | 110 and 131 ms |
| Python | 26.8, 28.6, 24.1 | 24.5, 26.6, 26.6 | 101 and 88 ms |

Further pauses within the next seconds cost 0.5 to 1.0 s with both versions.

- A client with 16 KiB in flight pings a silent member 250 ms later. The standby's notice of a new view ends that wait.
- Continuous large responses hide a member that serves reads but no writes.
- After a second without results, a burst of reads starts with 16 calls, so it needs up to two more round trips.
- Alone against a limit of 100 puts per second that refuses instead of queueing, a client gets 61 per second. That is the price of keeping its attempts below 1.2 times its calls.

**Not built.** The sessions of one client share their due times, but not a request. A refusal that arrives after its call's timeout starts no pause.
