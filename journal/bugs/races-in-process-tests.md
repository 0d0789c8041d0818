# Races in tests with real processes or clocks

**Found by** a developer (a model), by reading after [a failure in CI](top-test-race.md). None was seen to fail. The product is unchanged.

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
exposed [a restarted wait](deletion-wait-restarts.md) of 31 s, which the longer timeout would accept. `ShardsTest` and `ViewstampClusterTest` kept all their
assertions, but no longer showed that a TTL of 3 s or 2 s suffices, so those TTLs are back. A stall can fail them too.

**An attempt that was undone.** With a TTL of 10 s, `ElectTest` survived injected stalls of the watchdog (0 of 6 runs failed, instead of 5), and a separate test sampled
the watchdog's latency. An independent tester (a model) showed that a kill deadline which is 1 s late would then pass, so the TTL of 3 s stays.

**Later,** these four tests got longer TTLs after all, beside [exact checks of the watchdog](loosened-and-timing-dependent-tests.md#timing).

**Made strict again.** `ResourceFailureTest` lists once, over a link whose delay makes the listing last for seconds. The outage in `MonitoringTest` waits only for gossip and
for the replicas, which detect it independently, and then samples each other metric and the page once. A namespace page is still requested again if its node could not read it within 3 s.

## Repetitions that remain

A developer (a model) who wrote none of them compared these tests with those of 0.2.0, and narrowed what they repeat.

| Test | Why one attempt was wrong | Limit now |
|---|---|---|
| `NodeFailureTest`, failed replica | A pause of 100 ms may change the view, and `NOT_PRIMARY` is then correct. | Unchanged: five attempts, each after a verified view change without execution |
| `CommandsTest`, fields of `status` | A late node and a view change are documented results. | 15 s instead of 60 s |
| `EtcdProtocolTest`, grant delay | A stall can use up the 1 s before the deadline. | Three attempts instead of ten. The threshold stays 250 ms, because that second can be spread over several writes of the probe. |
| `AddressChangeTest` | A read without a completed handshake cannot name the cluster id. | Three attempts instead of 45 s. A probe that fails within 1 s fails the test. |
| `RevocationTest` | A credential that expires during the setup is correctly refused. | Three attempts instead of any number. A failed reload is never repeated. |
| `MonitoringTest` | A page may report a failed read, and results are reused for 500 ms. | Only such a page or status 503 is requested again. `groups_without_majority` is sampled after the outage's detection again. |

The same reader found no lost assertion in the reserved ports of `DevTest`, the 20 calls of `ShadedClientTest` or the mock of `ClusterControllerTest`.

Two narrowed cases cannot be restored. `ForcedRecoveryTest` cannot imitate a member of 0.2.0, because a simulated node of level 2 still announces level 3 in its handshake; `PeerLevelsTest` covers
that level. `ReacquisitionTest` once required that later keys of a lease leave its revocation unfenced, but [each is now an acquisition](etcd-late-release-of-any-lock.md).
