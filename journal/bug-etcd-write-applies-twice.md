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
throughout an outage. No server can prevent npm's retry after a broken connection or its own deadline, because the
repetition is identical to a new call. The manual gives the option that disables it.

**Tests.** `EtcdFaultTest.goAndNodeClientsDoNotRepeatAWriteWithUnknownOutcome`.
`putOfTheNodeClientAppliesOnceAcrossABrokenConnection` is expected to fail.

**Cost.** Programs that treat `DEADLINE_EXCEEDED` as an unknown outcome must treat `DATA_LOSS` in the same way.
