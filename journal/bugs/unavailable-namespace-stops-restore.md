# One unavailable namespace stopped `restore --all --skip-existing`

**Found by** the authors (models), from a lead. Against a fake cluster, the command failed before it had restored any namespace.

**Cause.** It reads from each existing namespace, to learn whether that is being deleted, and any failure of that read ended it.

**Fix.** It restores the other namespaces, and then names the unavailable ones. It exits with 4, or with 3 if it has restored none.

**Rejected.** Exit code 0: the skipped namespace may be lost or being deleted.

**Test.** `RestoreCommandTest`.

**Cost.** One request timeout for each unavailable namespace.
