# Kubernetes updated beside an unready pod, and routed to a dead one

**Found by** an independent tester (a model), on the control plane of Kubernetes 1.34.

**Symptom.** While `viewstamp-0` was not ready, an update deleted the other four in turn. The client service kept the endpoint of a failed machine.

**Cause.** With `podManagementPolicy: Parallel` the controller waits only for higher ordinals, and its deletions bypass the disruption budget.
The service published unready pods on purpose: `/ready` fails on every member of a group that does not serve.

**Fix.** The update strategy is `OnDelete`, and `update.sh` evicts the outdated pods, so the budget applies. `OrderedReady` cannot start a
cluster, because no pod becomes ready alone, and `MaxUnavailableStatefulSet` is off by default.

The service routes only to ready pods. With `/ready` as the probe, two failed pods of five would then remove the other three, although most
namespaces serve. The probe is therefore `/ready/node`, which ignores the outages that other nodes cause. Its first form also ignored a replica
that waits for recovery; `ManifestTest` failed, and such a node is now unready.

**Tests.** `ManifestTest.updatesUseEvictionsAndTheClientServiceRoutesOnlyToReadyPods` checks the manifest, and `NodeReadinessTest` the probe.
`update.sh` ran once against that control plane, from the 0.2.0 manifest with one unready pod: it replaced that pod first and the others one at a time.

**Cost.** An upgrade needs one more command, and `kubectl rollout` no longer applies. The pause of 10 s between pods is gone, since a budget has none.
While all pods run, a group without a primary no longer blocks the eviction of one of them.
