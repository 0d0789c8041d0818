# A test of a hung callback failed about once in ten runs

**Symptom.** `BlockingCallbackTest.closeStopsWaitingForAHungCallbackAndContinuesAfterIt` timed out without a resignation. Repeated on two cores, it failed in its 6th and its 10th run.

**Wrong guess.** The one failing trace differed in the state of the warm-up shard, which suggested a race in the client. The release timeout had fired in both traces.

**Cause.** The test advanced its clock by 30 s without answering the write that starts the leave. By reading, the client is then in a random retry delay, and the stopped clock holds the resignation behind it.

**Fix.** The test answers that write first. Its assertions are unchanged, and 1,500 repetitions pass.
