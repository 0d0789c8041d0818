# `startAfter` selected keys outside its range

**Found by.** An independent tester (a model).

**Symptom.** `prefix("queue/").startAfter("")` read and deleted `billing/1`.

**Cause.** The cursor replaced the start even if it preceded it. For a single key, the result was the single key after the cursor.

**Fix.** A cursor before the start returns the range itself, and nothing follows a single key.

**Test.** `KeyRangeTest.rangeAfterAKeyIsThePartOfTheRangeAfterIt` compares every combination of 11 starts, ends and cursors with the definition.

**Cost.** None.
