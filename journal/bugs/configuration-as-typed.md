# Files were not read as people type them

**Symptoms.** `zone = "a "` made a zone of its own, `"~/state"` created a directory named `~`, and a Latin-1 or UTF-16 file got a message without a cause.
An access file that stayed empty for 15 s while it was rewritten was loaded, and every worker lost its shards.

**Paths.** Expanding `~` without more would send a node that has run on the literal directory to an empty one. So a path is read as meant unless its literal form exists,
and is then refused with the spelling that keeps it.

**Access file.** Requiring two equal reads, 500 ms apart, only covers a quick rewrite. A reloaded file without any client is now invalid, so only its revoked serial numbers apply.
A truncated file that still has some clients cannot be told from an intended one; replace the file by a rename.

**Tests.** `FormatsTest.pathIsReadAsTypedUnlessItsLiteralFormExists` and `UntrustedCallerTest.emptyAccessFileRevokesNothing`.
