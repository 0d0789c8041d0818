# Go's `OnReleased` waited for every goroutine that computed

**Found by** the fix of [the preparations that computed](go-release-waits-behind-preparations.md), which judged it impossible because Go has no priorities.

**Symptom.** A worker with 500 shards and 500 spinning goroutines on four cores was cut off. Its releases started 0.7 to 3.4 s after the successor's first acquisition.

**Cause.** Each release had its own goroutine, which joined a run queue behind hundreds of time slices.

The scheduler does have one priority: the goroutine that a processor has last started or woken runs next, and so does that of an expired timer. A program without the client, with 500 spinning goroutines on four cores,
gave these times from a timer to the start of the last of 500 callbacks, in two runs each:

| The timer's goroutine | The callback logs | It blocks | It waits for a new goroutine |
|---|---|---|---|
| Starts one goroutine per callback | 2.3; 3.0 s | 2.5; 3.5 s | 2.7; 3.2 s |
| Runs all callbacks in a loop | 16; 20 ms | 2.8; 3.4 s | 2; 21 ms |
| Starts its successor, and then runs one callback | 9; 18 ms | 9; 9 ms | 168; 186 ms |

**Fix.** `releaseStarter` combines the last two: a loop that starts a successor before each callback. Sixteen timers start it, 10 ms apart, in case another timer displaces one. The path takes no mutex that `IsOwner` can hold.
Each shard's own goroutine remains, and `sync.Once` lets the first of the two run the callback.

| Version, with the real client | Releases that started after the successor's first acquisition, of 500, per run |
|---|---|
| Before | 500; 0; 286 |
| Each timer runs once | 53; 2; 0; 0; 1 |
| The timers repeat until all releases have started | 0; 0; 1; 3; 0; 1, the latest by 0.8 s |

The first of these runs took its times inside a mutex of the test program, which overstates the delay.

**Remains.** The runtime can preempt a goroutine between its choice of a shard and the callback's first instruction, and it then waits for a whole round. That probably explains the single late ones. No other goroutine may repeat the call.
The language does not promise that order, so another runtime could fall back to the earlier delay. Goroutines that wait for the grant's context, such as `Serve`, are the application's, and take their normal turn.

**Cost.** Sixteen timers per session, which each renewal resets, and one list element per shard.

**Test.** `TestLossStartsEveryReleaseWithoutTheGoroutinesOfTheShards`. It checks the path, not the scheduler's timing.
