# Beside an agent, a crash-looping worker did not back off

**Found by.** An independent tester (a model), on node processes of 0.4.0.

**Symptom.** A worker was killed 1.5 s after each start. It took its whole share at each start: the healthy workers released 700 to 900 shards in 40 s, against 1 without an agent.

**Cause.** A crash counted only if the session expired after the successor's join. The same gap covered every worker that is absent between its processes: after a proof of exit, after a reported failure, as of a command under `shards join`, and
after a restart that is slower than the TTL.

**Fix.** From feature level 5 all of these count. After two within a minute, each join starts the backoff of a crash loop. The entry of an exit report now says that it is one, so a worker without an instance id backs off too.

Two cases must not back off, and each has a test:

- A process that joins again after its session has expired. Otherwise two overloads would put all shards on the few workers that kept their sessions.
- A worker that returns to reserved shards. It takes nothing from others, and the reservation is a promise.

**What failed.** Counting the crashes of a successor beside its live predecessor too. A backoff from the crash penalized the reinstated predecessor, and one from the next join delayed the next deploy; `WarmHandoffTest` refuses both.
Such a loop moves shards only between the two processes of that worker.

Another tester then found two faults of the fix: a successor backed off although its predecessor had kept its reserved shards, and a kill during a failed leave counted as two crashes. Both have a test now.

**Cost.** A repaired worker that joins within a minute of the last crash waits about 30 s for its share. Without an instance id and an agent, a kill looks like a pause, so a loop of restarts that are slower than the TTL still moves a share at each start.

**Test.** `CrashLoopTest`.
