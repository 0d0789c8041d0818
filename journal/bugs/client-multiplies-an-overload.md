# The Java client multiplied an overload

**Found by.** An independent tester (a model).

**Symptom.** After all nodes had paused for 3 s, attempts stayed at three to four times the calls, and live workers kept losing their grants.

**Cause.** A refusal resent the whole write pipeline after a backoff that every result reset. A late ping moved all calls to another member, and often opened a connection. Three rules repeated a late renewal, and a retry delay could hold it back.

**Fix.** [Renewals have a fixed rate and one hedge](../decisions/fixed-rate-renewals.md), and [other calls back off](../decisions/client-amplification.md).

**Test.** `RenewalTest`, `AmplificationTest` and `ClientAmplificationTest`.

**Cost.** A pipeline of more than four calls leaves a silent member one round trip later. After an outage of 10 s, a call can start up to 2 s after its group serves again, unless a notice of the new view or a renewal arrives first.
