# The test suite ran no earlier release

**Found by** an independent reviewer (a model), by reading.

**Cause.** The simulator's "old" nodes run the current code at a lower feature level, so they cannot reveal a change to a format or to the
execution of a log entry. `rolling-upgrade` runs a real release, but had to be given its build, so only people ran it.

**Fix.** `RollingUpgradeTest` builds 0.1.0 and 0.2.0 from the Git history, and runs the scenario's small form against each. Committing their jars was
rejected for their size. A checkout without that history skips the test.

**Cost.** Two builds and two scenarios of about two minutes each, beside the other scenarios.
