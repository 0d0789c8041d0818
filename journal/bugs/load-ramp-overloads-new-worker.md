# Load averages that restarted with each grant overloaded a new worker

**Found by.** An independent tester (a model), on node processes of 0.4.0.

**Symptom.** Workers reported a one-minute average that starts at 0. A new worker had 1.5 times its share for 66 s, after 56 to 58 moves instead of 30.

**Cause.** Its first reports replaced the known averages, so it looked underloaded again.

**Fix.** After a grant, the known load stands for each lower report until the reports have not risen for 10 s, and for at most 5 minutes (`LoadRamps`).

**Rejected.** A fixed time of a minute is too short for a slower meter, and hides a real fall for that long.

**Cost.** A shard whose load falls just as it moves is overestimated for 10 s longer. A new primary knows no earlier load.

**Test.** `LoadChangeTest.averageThatRestartsWithEachGrantDoesNotOverloadANewWorker`.
