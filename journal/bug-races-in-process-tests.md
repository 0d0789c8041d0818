# Races in tests with real processes or clocks

**Found by** a developer (a model), by reading after [a failure in CI](bug-top-test-race.md). None was seen to fail. The product is unchanged.

| Test | Race | Now |
|---|---|---|
| `NodeFailureTest`, parked requests | If the primary stopped first, the survivor could become the primary and answer `OUTCOME_UNKNOWN` | A backup stops first |
| `NodeFailureTest`, failed replica | The primary could change, or a command of its own could trigger the fault | Only the test's key triggers it; `NOT_PRIMARY` is retried up to four times, if the view has changed and the write was not executed |
| `NodeFailureTest`, next primary and handover | Two look-ups could see different primaries | One look-up; the probe must also name another node |
| `ShadedClientTest` | One stack sample misses the epoll handler while its loop runs tasks | A completion asks its event loop for the handler |
| `MonitoringTest` | Single samples of pages, and metrics of an assumed primary | Waits for the page, and asks the present primary |
| `CommandsTest`, fields of `status` | A late node is suspect for a moment | Waits for one status with all fields |
| `AddressChangeTest` | A late handshake ended the test | Every read must fail and name the cluster id. It is repeated only if a concurrent probe measured a stall of 1 s |
| `ResourceFailureTest`, large listing | The listing could end before the first write | Every listing must be consistent, and one must overlap a write |
| `ShardsTest`, partitioned worker | A shell had 450 ms to release its shard | Still 3 s; a TTL of 10 s was undone |
| `ViewstampClusterTest`, cut-off leader | A session of 2 s could expire before the fault | Still 2 s; 8 s was undone |

`ElectTest` and `ExampleWorkersTest` keep their TTL of 3 s, because the time that it leaves the watchdog is what they check. A stall of about half a second can still fail them.

**Review** by a developer (a model) who wrote none of these changes. A timeout of 2 minutes for the deletion in `ClientClusterTest` was undone. Its 30 s had
exposed [a restarted wait](bug-deletion-wait-restarts.md) of 31 s, which the longer timeout would accept. `ShardsTest` and `ViewstampClusterTest` kept all their
assertions, but no longer showed that a TTL of 3 s or 2 s suffices, so those TTLs are back. A stall can fail them too.

**An attempt that was undone.** With a TTL of 10 s, `ElectTest` survived injected stalls of the watchdog (0 of 6 runs failed, instead of 5), and a separate test sampled
the watchdog's latency. An independent tester (a model) showed that a kill deadline which is 1 s late would then pass, so the TTL of 3 s stays.

**Made strict again.** `ResourceFailureTest` lists once, over a link whose delay makes the listing last for seconds. The outage in `MonitoringTest` waits only for gossip and
for the replicas, which detect it independently, and then samples each other metric and the page once. A namespace page is still requested again if its node could not read it within 3 s.
