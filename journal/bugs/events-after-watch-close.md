# A closed watch delivered events, and open watches counted as pending calls

**Found by.** An independent tester (a model).

**Symptom.** 999 calls of `onEvent` started after `close()`. With `maxPendingCalls(100)` and 100 watches, a get failed.

**Cause.** The client checked for the close once per response, and released a stream's admission only at its end.

**Fix.** It checks after each event, and releases the admission once the stream is established.

**Test.** `CloseTest`.

**Cost.** None.
