# Routers learned of new owners a second late after a fault

**Found by** `bench fleet-small`: the routers' p99 in a fault was 332-1,212 ms, where earlier builds had 88-516.

**Cause.** [`TransferPacer`](routers-overload-members.md) allowed 2,048 updates a second from the first sign of an overload until a second after the last. The guess was that late renewals were that sign, for up to 10 s.
A log in a reduced run showed this once, for 8 s after a starved node had recovered. But each of the three faults also had a saturated loop, or one that was 100 ms late. So the condition on loop delays alone would not have sufficed.

**Fix.** Small updates are paced only after the loops have been saturated or late for 2 s. Late renewals alone still lower the rate of large updates at once.

The reduced run had five nodes of one core, 5,000 routers, 1,500 sessions and 5,000 ops/s, on cores that builds also used. Each cell has the routers' p99 and, in parentheses, that of the calls in the failover, in ms.

| Build | Kill | Pause | Starved node |
|---|---|---|---|
| Before | 663 (229) | 781 (180) | 1,116 (606) |
| After | 714 (382) | 412 (343) | 931 (702) |
| After, with a log that shows no paced update | 304 (190) | 275 (314) | 402 (340) |

The second run is not explained, except that all its calls were slower too. `fleet-small` itself was not run again.

**Cost.** The first 2 s of an overload have every update. A saturated network beside punctual loops no longer combines small updates.

**Test.** `OwnerStreamTest.loopDelaysOfAFailoverAndTheLateRenewalsAfterItDelayNoUpdate`. `overloadedMemberSendsSeveralChangesInOneUpdate` now counts after those 2 s, with the same bounds.
