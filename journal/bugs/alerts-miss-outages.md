# Alerts missed a total outage, and restarted their timers

**Found by** an independent tester (a model), with Prometheus.

**Symptom.** With all nodes killed, no critical alert fired. A change of primary restarted the two minutes of `ViewstampShardsUnowned`.

**Cause.** An expression over absent gauges is empty, and `for` counts per label set, which included the primary's instance.

**Fix.** `ViewstampGroupNotServing` also fires if the gauge is absent. The shard and quota alerts aggregate over the cluster. A sum alone
still restarts when one round of scrapes finds no primary, so the critical alert bridges 70 s after a view change or a failed scrape.
`ViewstampNodeRestarting` covers a crash loop, which restarted the timers of both node alerts.

**Test.** `AlertRulesTest`: four of its new expectations failed with the old rules.

**Cost.** These alerts no longer name an instance, and unowned shards of different namespaces in succession count as one condition.
