# Races in tests with real processes or clocks

**Found by** a developer (a model), by reading after [a failure in CI](bug-top-test-race.md). None was seen to fail. The product is unchanged.

| Test | Race | Now |
|---|---|---|
| `NodeFailureTest`, parked requests | If the primary stopped first, the survivor could become the primary and answer `OUTCOME_UNKNOWN` | A backup stops first |
| `NodeFailureTest`, failed replica | The primary could change, or a command of its own could trigger the fault | Only the test's key triggers it; `NOT_PRIMARY` is retried |
| `NodeFailureTest`, next primary and handover | Two look-ups could see different primaries | One look-up; the probe must also name another node |
| `ShadedClientTest` | One stack sample misses the epoll handler while its loop runs tasks | Samples until it is seen |
| `MonitoringTest` | Single samples of pages, and metrics of an assumed primary | Waits for the page, and asks the present primary |
| `CommandsTest`, fields of `status` | A late node is suspect for a moment | Waits for one status with all fields |
| `AddressChangeTest` | A late status or handshake ended the test | Every read must fail, and one must name the cluster id |
| `ResourceFailureTest`, large listing | The listing could end before the first write | Every listing must be consistent, and one must overlap a write |
| `ShardsTest`, partitioned worker | A shell had 450 ms to release its shard | A TTL of 10 s instead of 3 s |
| `ViewstampClusterTest`, cut-off leader | A session of 2 s could expire before the fault | 8 s |

**Review** by a developer (a model) who wrote none of these changes. A timeout of 2 minutes for the deletion in `ClientClusterTest` was undone. Its 30 s had
exposed [a restarted wait](bug-deletion-wait-restarts.md) of 31 s, which the longer timeout would accept. `ShardsTest` and `ViewstampClusterTest` keep all their
assertions, but no longer show that a TTL of 3 s or 2 s suffices.

## `ElectTest` and `ExampleWorkersTest`

A developer (a model) injected stalls with SIGSTOP. With their TTL of 3 s, the tests depended on two intervals:

| Interval | At 3 s | At 10 s | Injected stalls | Failures at 3 s | At 10 s |
|---|---|---|---|---|---|
| From the watchdog's deadline to the expiry | 450 ms | 1.5 s | Only the watchdog, 0.8-1.3 s | The paused leader, 5 of 6 runs | 0 of 6 |
| From a due renewal to the loss | 1.1 s | 3.7 s | All JVMs, workers and watchdogs, 2.5 s | `ExampleWorkersTest`, 1 of 1 | 0 of 1 |

Stalls of 0.6 s of all these processes failed nothing in one run, because the nodes then postpone expiry.

Both tests now use 10 s, with the same assertions, so only longer stalls can fail them. They no longer show that the commands keep a session of 3 s.
`WatchdogTest` checks the 450 ms instead, in polls that a stall or a busy CPU delays as much as the watchdog; 3 of its 30 samples may be late.
It measures 45-75 ms, and no more beside 12 busy processes on three cores. A watchdog that waits 450 ms before SIGKILL fails it, and passed one run of the former paused-leader test.
