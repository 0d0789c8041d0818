# A Go, Python or Node session closed only at its leave timeout if the worker had joined again

**Found by** the developers (models), with [Java's fix](preparation-delays-release.md).

**Symptom.** The new session was asked to prepare the old one's shards. The close lasted for the whole leave timeout.

**Cause.** The preparation waited for the release of the worker's own grant, and the set requests that release only after the preparation.

**Fix.** As in Java, a preparation behind a valid grant of the same worker is reported at once.

**Cost.** The new session can acquire such a shard without a preparation.

**Test.** The conformance case `shard-rejoin`, which the three clients failed.
