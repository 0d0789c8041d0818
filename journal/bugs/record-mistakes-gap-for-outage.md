# A renewal record took an ordinary gap, or its own pause, for an outage

**Found by.** An independent tester (a model), in 0.4.0.

**Symptom.** After a failover, a silent worker's grants moved late in two cases: by up to a quarter of the shortest TTL if a session with a much shorter TTL had opened meanwhile, and by more than a backup's pause if
that backup had paused earlier.

**Cause.** A [record](../decisions/renewal-records.md) omits a long gap between two notes, because an outage must not count. It judged the gap before an opening by the new session's TTL, although the primary had probed at the
rate of the old one. And a member cannot tell its own pause from an outage. The new primary takes the youngest age of a quorum, so one such mistake counted.

**Fix.** A gap is judged by the longer of the shortest TTLs at its two ends. A record keeps real times and its last 32 gaps, and from feature level 5 its summary lists both. The new primary subtracts
only the time that is a gap in every record (`QuorumAges`). Each age is still at most the real time since the note, so the safety argument is unchanged.

**Rejected, without being built.**

| Option | Why not |
|---|---|
| A note says for how long its primary has served without an outage | After a pause of all nodes, a backup reads a note from before the pause, and counts the whole outage. |
| A record follows the serving clock in the notes | An opening has no such time. If it is applied between two delayed notes, its session becomes too old, which is unsafe. |
| A note has the time that its primary has omitted so far | A view change just after a pause of all nodes precedes the note that would report it. |

**Test.** `MixedTtlTest`, `LateExpiryTest`, `RenewalRecordTest.manyOutagesDoNotCount`.

**Cost.** Gaps count from the arrival of a summary, as ages do, so the summary's transit time shortens the omitted part of an outage by as much. Below level 5, a backup's pause still delays the expiry.
