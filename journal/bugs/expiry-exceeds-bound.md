# A dead session outlasted the limit of its postponement

**Found by.** An independent tester (a model).

**Symptom.** With all nodes paused for 0.7 s of every 0.85 s, a session with a TTL of 3 s lasted 159 s.

**Cause.** The 60 s counted on the serving clock, to which a pause adds 200 ms. Against the 28 s for which the nodes ran, the limit held; but the manual exempts only outages of over 1 s.

**Fix.** A pause of at most 1 s counts in full once the primary has run promptly for 100 ms, and has thus read the waiting renewals. The TTL itself stays on the
serving clock. A limit in real time was rejected: it would expire live sessions after a long pause, or on a loop that never catches up.

**Test.** `PausedExpiryTest`.

**Cost.** None.
