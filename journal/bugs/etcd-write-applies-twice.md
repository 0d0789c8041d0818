# One put of an etcd client applies twice

**Found by** two independent testers (models), on real processes.

**Symptom.** With both backups paused for 10 s, one `etcdctl put` or one `put()` of npm's `etcd3` left the key at
version 2.

**Cause.** The node reported an unknown outcome as `DEADLINE_EXCEEDED`, on the assumption that no client repeats a write
after it. The Go client does while its own context is live, also after `CANCELLED`. npm's repeats after those two,
`UNKNOWN`, `RESOURCE_EXHAUSTED`, `ABORTED`, `INTERNAL` and `UNAVAILABLE`. jetcd repeats only after `UNAVAILABLE` and
expired tokens, and python-etcd3 never. All four were checked in their sources.

**Fix.** `DATA_LOSS` is the only code that none repeats and that does not state a refusal. It is now sent for an unknown
outcome, for a dropped response and for an internal error during a write.

**Failed attempts and alternatives.** Waiting until the caller's deadline was considered: calls without one would hang
throughout an outage.

**Why npm's retry after a broken connection is open.** A mock server recorded the requests of `etcd3` 1.1.2 in two cases: its own
repetition of a put after a broken connection, and a second call of `put()` after the first had succeeded and the connection had then
closed. The HTTP/2 stream id, all headers and the message were the same bytes. The first must not apply and the second must, so a
server would have to know whether the first response arrived. A PING after each response cannot tell it: the connection can break
between the response and the acknowledgement. Any rule that discards the repetition therefore also discards an acknowledged
write, which is worse. The client must send a request number or stop repeating; the manual gives the option for the latter.

**Tests.** `EtcdFaultTest.goAndNodeClientsDoNotRepeatAWriteWithUnknownOutcome`.
`putOfTheNodeClientAppliesOnceAcrossABrokenConnection` is expected to fail.

**Cost.** Programs that treat `DEADLINE_EXCEEDED` as an unknown outcome must treat `DATA_LOSS` in the same way.
