# A continuous backup stopped, or refused times that it had

| Found by | Effect | Cause | Fix | Test in `BackupFollowerTest` |
|---|---|---|---|---|
| An independent tester (a model) | After its disk had filled once, the follower exited at every start, although nearly all files had expired. | Files expired only after a successful commit. | All histories expire before the first write, and while a namespace is unavailable. | `expiredFilesAreDeletedBeforeAnyWrite` |
| The same | `restore --all --at-time` refused a time after a restart of the follower, if a name that was absent then had been created meanwhile. | The time at which the name was last seen absent was only in memory. | It is the time of the last list, or that in a file of the history while a listed name has no log yet. | `absenceOutlastsARestartOfTheFollower` |
| The same, by reading | While a namespace was being deleted, its empty history made `restore --all` refuse every namespace. | A sealed group answers, so it counted as neither absent nor active. | It counts as deleted. | `namespaceThatIsBeingDeletedGetsNoEmptyHistoryAgain` |
| The same, by reading; then shown on real processes | The follower of one namespace ran on after its credential was revoked. | Its calls only timed out. | After a timeout it makes an administrative call, which reports the refusal. | `revokedCredentialEndsTheFollower` |
| A reviewer (a model), by reading | A full node that refused one watch ended the backup of all namespaces. | Only unavailability was retried. | So is a lack of room, and a request that an outdated node does not support. | `refusalByAFullNodeIsRetried` |

An `Error` in the thread of one namespace ended only that thread, and now ends the command. Each written file also left an entry in the JVM's `deleteOnExit` list.

**Cost.** One more small file per history while its first full backup runs.
