# An evicted client's next write had an unknown outcome without a fault

**Found by.** An independent tester (a model), once: the cached results of 140 clients evicted an idle one.

**Cause.** A busy node made the client send its write to a second member too. That member's refusal arrived while the first attempt was open, and the client gave
the write up at once, since that attempt might have executed before the eviction. The answer was safe, but needlessly vague.

**Fix.** The client keeps its id until the open attempts are answered, for at most 5 s. A result completes the write. If all are refused, it registers again and resends it.

**The first fix delayed a failover.** It also waited for a member that was cut off, so all writes stood still for 5 s while reads had moved on. Simulator
seed 630001596 found that at 5fb2efac. The wait now ends once the member's ping has been late for 1 s, which also moves its streams.

**Tests.** `WriteTest.hedgedWrite*` and `evictedClientStopsWaitingForAnUnresponsiveMember`.

**Cost.** During an eviction, later writes wait up to 1.5 s for a silent member, and 5 s for one that answers only pings.
