# `close()` waited for ever after an error

**Found by.** An independent tester (a model).

**Symptom.** The replaced Java example never exited, and ignored SIGTERM.

**Cause.** `exec:java` had closed its class loader, so the shutdown hook's `close()` met a `NoClassDefFoundError` on the I/O thread before it completed its future.

**Fix.** An error in a step of the close is logged, and completes the close. The example closes its client in `main`.

**Test.** `CloseTest.closeOfAClientCompletesAfterAnError`.

**Cost.** None.
