# A large JSON range with a limit never returns a page

**Found by** an independent tester (a model), on real processes with a heap of 1 GiB.

**Symptom.** On an idle node, a JSON range with a limit over 50 values of 1.5 MB failed every time with status 429. The same range over gRPC returned a page with `more`.

**Cause.** A page ends at half of the buffer budget, counted as protobuf. The gateway also holds the JSON text, which is at least a third larger, and large messages may fill only three quarters of the budget.

**Fix.** For a gateway call, `RangeCall` counts the text too. The text's buffer now grows by at most 128 KiB. Netty's own steps of up to 4 MiB were a quarter of the smallest budget.

**Tests.** `EtcdLargeRangeTest.jsonRangeWithALimitContinuesInPagesThatFitTheBudget`.
