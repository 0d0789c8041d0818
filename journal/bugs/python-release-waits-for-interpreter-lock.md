# Blocking Python releases waited for the callbacks that already computed

**Found by** an independent tester, as the remainder of [an earlier fix](python-releases-compete-with-preparations.md).

**Symptom.** A worker with 500 shards was cut off while its preparations computed. All releases started after the successor's first acquisition.

**Cause.** The pool had about 17 threads that computed, and each step from the deadline to a release waited 5 ms for each of them. The client made way only after the loss.

**Fix.** It makes way from a third of the TTL before the deadline, which timely renewals never reach. No other callback starts, so short ones have ended by then, and the switch interval is 0.2 ms.

Seconds from the successor's first acquisition to the last `on_released`, on two to four shared cores, with a TTL of 10 s. Each figure is one run, and a negative one is in time.

| Version | Preparations of 60 ms | Preparations of 2 s | 16 spinning threads of the application |
|---|---|---|---|
| Before | 1.3 | 13.0 | 4.9 |
| Only the switch interval, from 2 s before the deadline | 4.7 | 10.3 | 1.9 |
| Only the pause of other callbacks | 3.5; -1.1 | 6.5; 6.5 | 5.5 |
| Both | -1.0; -0.9 | 2.0; 4.2 | 0.9 |
| Both, and the pause can no longer lapse between two timers | -1.0; -0.9; -0.9 | 2.1 | 1.7 |

**Remains.** Threads that go on computing through the deadline. CPython cannot suspend a thread, and has no priorities for its lock. A program without the client, whose 500 callbacks write twice each, starts the last one so many seconds late:

| The callbacks run | 16 spinning threads: 5 ms; 0.2 ms | 100 spinning threads: 5 ms; 0.2 ms |
|---|---|---|
| On 500 threads that were started in advance | 1.2; 0.8 | 5.2; 3.7 |
| On 500 new threads | 1.9; 0.6 | 12.0; 15.9 |
| One after another, on the timer's thread | 0.7; 0.1 | 66.9; 5.9 |

So with 100 threads none of these designs is within the drift margin of 1 s. With 16, a path that bypassed the event loop could be. It was not built: it would repeat the order of a shard's callbacks outside the loop.
Nor does a limit on the pool help in general, because callbacks that first wait for I/O get their threads before they compute.

**Cost.** While a session is that late, the other callbacks of its client wait for up to 4 s, and the whole process switches threads more often.

**Tests.** `test_near_deadline_gives_the_interpreter_lock_to_the_releases`, `test_switch_interval_of_the_application_is_kept`.
