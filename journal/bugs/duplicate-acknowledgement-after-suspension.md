# After a suspension, Go and Node could handle an acknowledgement twice

**Found by** an independent tester (a model), by reading, before the release of 0.5.0. It needs a suspended host, and was not run on real processes.

**Symptom.** The Go client would panic with `close of closed channel`, and the Node client would apply an old acknowledgement again.

**Cause.** Both recognize a duplicate by its renewal's due time. The lateness of a renewal includes a suspension, but the clock of the due times does not, so a due time can go back.
That was prevented only while the previous renewal was unacknowledged, although the second attempt of an acknowledged one stays open.

**Fix.** Each due time is later than the previous one. Python takes its due times from one clock, and Java compares send times.

**Test.** `TestDuplicateAcknowledgementAfterASuspensionIsIgnored` in Go, and `renewals.test.mjs`.
