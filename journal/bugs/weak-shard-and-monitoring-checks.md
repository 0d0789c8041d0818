# Checks that were too weak, and fixes without tests

**Found by** an independent reviewer (a model), by reading.

| Weakness | Now |
|---|---|
| `ShardScenario` discarded a case whose worker lost its session | Each worker's client writes continuously. A loss is a violation unless those writes were once interrupted for a quarter of the TTL. |
| `PromiseRun` completed missing cases on a healthy cluster | Each shard promise has one case whose operation begins while the primary is paused. |
| `MonitoringTest` summed the metrics of all nodes | It sends requests to each node in turn, and checks that node's figures and those of the others. |
| `PrimaryPlacementTest` allows 1.3 instead of 1.25 on three nodes | Still open: `threeNodesReachTheTargetRatio` is expected to fail. |

Five fixes had no test. Each of these failed with its fix removed:

| Fix | Test |
|---|---|
| A loop's current delay postpones an expiry | `PauseBeforeExpiryTest` |
| The rate of anti-entropy exchanges | `AntiEntropyRateTest` |
| No look-up is repeated while its response is outstanding; one is repeated after a late failure | `LateLookupTest` |
| A transfer's log is released before writes are refused | `TransferPinTest`, for the rule that has since replaced that fix |
