# Frozen data of every release

## Problem

Only 0.1.0 had a stored data directory, with four keys, and the two compatibility tests executed no key command. A change to
transactions, leases or locks without a feature level would have passed every test, and made a new replica diverge from an old one.

## Options

| Option | Verdict |
|---|---|
| A seeded generator inside the test, as `LevelTwoCompatibilityTest` has | It reads package-private state and names protobuf fields, so each refactoring edits the very input that must not change. |
| Only data directories of real nodes | They test the storage format and the catalog, but their 80 entries after the checkpoints detected 3 of the 12 alterations below. |
| **Both kinds as frozen files, with checksums that the release's own jars computed** | Chosen. 0.9 MB in the repository, and 20 s of tests. |

The checksum covers the snapshot after every entry. Each write has a client id, so the client table puts its response into
that snapshot, and the replay needs only public methods that all releases have.

## Do the tests detect a change?

One class of 0.3.0 was altered at a time. The numbers are the differing lines among 192 for the random logs.

| Alteration | 0.1.0 | 0.2.0 | 0.3.0 | Real logs |
|---|---|---|---|---|
| A comment (the control) | 0 | 0 | 0 | Same |
| `GREATER` compares with `>=` | 192 | 192 | 192 | Same |
| A revocation adds no hold | 192 | 192 | 192 | Same |
| The quota is 50 bytes larger, and ignores the stored bytes | 192 | 192 | 192 | Same |
| Session ids start one later | 192 | 192 | 192 | Differ |
| Shard tokens are one higher | 192 | 192 | 192 | Differ |
| Locks are recognized from level 2 | 0 | 162 | 48 | Differ |
| An expiry counts as an orderly close | 0 | 117 | 192 | Same |
| One word of a refusal's text | 0 | 96 | 112 | Same |
| A flat put records no acquisition | 0 | 0 | 192 | Same |
| A revocation ignores its acquisition limit | 0 | 0 | 192 | Same |
| The rise to level 3 forgets earlier locks | 0 | 0 | 40 | Same |
| Kubernetes objects count as locks | 0 | 0 | 15 | Same |

The first generator missed the earlier locks: no random log had a long session with an empty key at the moment of the rise. It now
writes one before each rise. Its quota of 900 bytes was also never reached at level 1.
