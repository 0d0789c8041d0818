# With `--trust-disk`, a damaged last frame lost a write

**Found by** an independent tester (a model).

**How it showed.** Two nodes acknowledged a write and lost power. One bit of it flipped on one of them, which then formed a quorum
with the third. The write was lost, and its revision was assigned again.

**Cause.** Only a later frame tells damage from a torn write. Replay dropped the last frame as torn, and the option declared the rest current.

**Fix.**

- The option does not apply if the last frame's payload is invalid, or if the block after the last frame has the run id or the next
  sequence without a valid seal. The disk is then unverified, not corrupt, because all members can have a torn write at once.
- The option changes only the present verdict. Before, a second start upgraded the recorded one.
- An erased frame leaves no trace at all. With the option, a write is therefore reported only after a further frame has been synced.
  A [separate file](overwritten-log-tail.md) later replaced that frame.

**Test.** `LogCompletenessTest`, which failed before.

**Cost.** Only with `--trust-disk`: two syncs per batch of writes, and a recovery after a power loss that tore a write.
