# A delayed `namespace set-quota` undid a later one

**Found by** an independent tester (a model). A proxy delayed one command, which exited with 4. A second one succeeded, and then the first took effect.

**Cause.** A quota is an ordinary write of its namespace, and such a write can take effect after its unknown outcome. The manual's statement that a delayed command never undoes a later one was written for the commands with a binding, and wrongly included this one.

**Change.** Only the manual is corrected; it names `set-quota` beside `transfer-primary`. A conditional write was not attempted. A lower quota deletes nothing.
