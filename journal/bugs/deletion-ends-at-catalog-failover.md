# A deletion reported an unknown outcome when the catalog's primary changed

**Found by** `NamespaceDeletionTest`, after unrelated changes had shifted the simulator's timing.

**Cause.** A node stops retrying a deletion that the catalog still refuses one second after the request's arrival. A deletion waits for grants for much longer. If a retry then met a new
primary in the milliseconds before it had read its records, that one refusal ended the call. The deletion itself finished in the background.

**Fix.** The second counts from the last failure that was no refusal.
