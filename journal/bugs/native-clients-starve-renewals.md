# The Go, Python and Node clients starved their own renewals

**Found by** an independent tester (a model) in 0.4.0, on node processes behind a proxy that limits each client's link. No fault was needed.

| Load, with a TTL of 10 s | 0.4.0, by the tester | Now, in each of the three clients |
|---|---|---|
| 1,000 puts of 10 KB at 10 Mbit/s | 0 to 145 succeed, and 8 of 12 leaders lose their grant | 1,000 succeed, but 966 in one of twelve runs. No loss. |
| 200 gets of 100 KB at 10 Mbit/s | 54 to 59 succeed, all grants end, and the next put waits 29 s | 121 to 124 succeed, of the 125 that fit into the timeout. No loss, and the next put takes 0.2 to 1.1 s. |
| One put of 1 MiB at 400 KB/s | Times out | 3.4 to 3.7 s |
| One list of 3 MB at 400 KB/s | Times out | 7.9 s, of which the bytes need 7.5 |

**Causes.**

- A renewal was an ordinary call behind up to 1 MiB of its client's data. After 500 ms it counted as a stall, and the move sent all calls again over the same link.
- A renewal was replaced after half of the TTL, and its late acknowledgement was discarded.
- The window counted only the bytes of requests.
- Neither arriving bytes nor `upload_progress` counted as progress.
- Nothing stopped the transfer of an abandoned attempt.

**Fix.** See [the design](../decisions/native-client-renewals.md).

**Tests.** The conformance cases `slow-link` and `late-acknowledgements`; `test_slow_paths.py`, in virtual time; `queue_test.go`; `overload.test.mjs`.
