# Invalid writes made valid ones time out

**Found by.** An independent tester (a model).

**Symptom.** With every fifth of 10,000 pipelined puts invalid, as few as 1,335 of the valid ones succeeded on an idle cluster.

**Cause.** An invalid write was refused before the log, and left a gap in its client's request numbers. All writes behind it were out of order, which the client took for overload.

**Fix.** The primary still refuses the write at once, and also logs a failing command under its number. That serves released clients too, and executes on every release.

**Test.** `InvalidWriteTest`.

**Cost.** One small log entry per invalid write.
