# A shard's unserved time restarted at each view change

**Found by.** An independent tester (a model), in a browser.

**Symptom.** After a move of a backup, the time of a reserved shard began again at 0: on the status page, in `shards status` and in the metric of the longest interruption.

**Cause.** `UnservedTimes` belongs to the planner of one view.

**Fix.** From feature level 5 the primary logs the start of each interruption that lasts a second (`UnservedTimeWriter`), on a `LoggedClock` that each replica advances by itself. The sum still starts at 0 in each view, because the metrics add its increases.

| Not chosen | Why |
|---|---|
| Each replica notes the start when it executes the entry | A restarted or new member knows nothing, so a rolling restart resets the time. |
| A logged wall-clock time | The time would jump by the difference between two nodes' clocks. |

**Cost.** At most about one entry a second while interruptions begin, and one per 4,096 shards. While shards stay unserved, an entry sets the clock every 5 s, and later after an eighth of the time that has passed. A replica that has just loaded its state is behind by up to that interval.

**Test.** `UnservedTimesTest`.
