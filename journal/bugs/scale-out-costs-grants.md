# Balancing after a scale-out cost live workers their grants

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** 3,500 workers joined 500 that owned 65,536 shards. Without any fault, 7,562 grants were lost, and with `--max-moves 500` all of them.

**Cause.** The planner started 1,024 handoffs every 20 ms, whatever was in flight. Each needed four messages of its own, and renewals waited behind them.

**Fix.** [At most 1,024 releases are in flight](../decisions/cheap-loss.md), none starts while renewals are late, and the moves between two workers share their messages.

**Test.** `LateRenewalTest.scaleOutCostsNoGrant` and `MoveLimitTest`. In the tester's script, 57,036 handoffs took 3 to 5 s and cost no grant, with either setting.

**Cost.** Drains, an operator's moves and warm takeovers wait too.
