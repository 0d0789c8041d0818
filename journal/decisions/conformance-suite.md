# One conformance suite for all clients

## Problem

Only Java could own shards directly. Each further client repeats the rules that keep a write from executing twice and a shard from having two owners, and those rules were written down only as Java code.
Tests per language would repeat the fault harness and the checkers too, and would drift apart.

## Options

| Question | Option | Verdict |
|---|---|---|
| Where is the test logic? | A workload in each language that writes a history | Each case is written four times, and every adapter needs the shared clock. |
| | **In the suite; an adapter only maps commands to API calls** | Chosen. The Python adapter has about 300 lines, and a new case needs no adapter change. |
| How is a leadership interval measured? | The adapter reports its deadline | That tests a getter, and not what `is_leader` answers. |
| | **The suite asks, on its own clock** | Chosen. A lost grant never returns, so it was held from the first positive answer to the last such question. The interval is a lower bound, so load causes no false report. |
| How do faults hit the right moment? | Random node faults only | A lost response or a resumption before the first event would be rare. |
| | **A proxy that decodes the protocol, and one case with node faults** | Chosen. It rewrites the addresses in routes, so no client needs address translation. |
| How is a defect planted? | A switch in a client | It would ship. |
| | **The proxy rewrites requests; for the deadline the suite overrides the answer** | Chosen. A proxy cannot move a client's clock. Answering renewals itself, or inflating the TTL, would have been another defect than the named one. |

Shard callbacks return only when the suite says so. That one command scripts slow, failing and hung callbacks.

## Emulated defects were not enough

The first 26 cases passed with Java and with Python at the first attempt, and failed all three emulated defects. I took that for evidence. Then I changed one line of the Python client at a time, and ran the case that was meant to detect it. **5 of 12 mutants passed.**

| Mutant | First result | Cause, and repair |
|---|---|---|
| A new number on a retry; a watch resumed late; a lost attempt reported as not applied; the refusal's delay ignored; a resignation before the callback; every join a first join; a list without its revision | Detected | |
| **The deadline counted from the response** | Passed | Two causes. The client abandons a late attempt, so it never saw the delayed response: `retried-renewal` now delays every attempt. And the stream of grants reported the expiry at the very moment of the violation: the proxy now drops that report. The emulation had hidden both. Now detected by 902 ms. |
| A fragment's index ignored | Passed | 600 keys of 2 KB were one response. The case now has 5,000 keys, and fails if no fragment was sent. |
| The server's name unchecked | Passed | OpenSSL refused the client certificate for its extended key usage. The impostor's certificate now has none. |
| `is_leader` from a flag that a timer clears | Passed | After SIGCONT the timer ran before the queued command. The pause now falls inside the command. |
| The owner table kept across a reconnection | Passed | The set vanished with its last worker, so its table was empty anyway. A worker with a maximum now stays. |

A thirteenth mutant, which counts from the response to `open_session`, led to `retried-opening`. The mutant for first joins belongs to rules that have since been replaced.

The search for the first survivor also found [a bug in the Python client](../bugs/python-calls-move-for-ever.md). Mutate each new client in this way: whether a case exposes a defect depends on the client's retry policy.

## Flakiness

Every check is an upper bound on the suite's clock, or a wait of 60 s. Sessions have a TTL of 60 s, except 9 to 20 s where the deadline is the subject. One false failure occurred: a late duplicate of the previous write
triggered the fault of `write-outcomes`. An interceptor must select its message by content, because every client hedges on a loaded machine.

Ten runs, five per language, then passed while either all processes or only the adapter were stopped for 2 s, every 7 to 12 s.

## Cost and limits

- About 40 s per language on 4 cores, most of it spent waiting for TTLs.
- The fault proxy recognizes a peer by its `Hello`, which TLS hides. So the cut-off node receives nothing, but can still send.
- Only the asyncio form of the Python client has an adapter. Threads cannot start pipelined writes in a defined order.

## A false alarm of the paged list

`large-responses` failed once for Python, with the last key missing. The case deleted that key while its proxy held the first page. A client that then repeats the late request may get a first page from
after the deletion, which is a right answer. That cause is inferred from the code, as the run kept no trace. The case now deletes the key during the second page, when the client has chosen its revision.

## The TLS matrix

An independent tester ran 26 combinations of certificates and files against each client.

| Combinations | Case |
|---|---|
| A valid node, with and without an intermediate; an intermediate as the CA; another CA; self-signed; a client's certificate, or one that a client has signed; two names; only the usage for clients | `certificate-chains` |
| An expired certificate, intermediate or root; a revoked node; a revoked intermediate that is presented, follows an expired one, or is in the CA file; TLS 1.2; a server without TLS | `certificate-chains` |
| A byte order mark before the only, first or second CA; a list from Windows, with a Latin-1 comment, or invalid at the start | `credential-files` |
| A token without TLS | None: an adapter always has a CA file, and nothing is sent. The argument tests of Go, Python and Node and `SecurityCommandsTest` check the refusal. |

## Bugs of one client, and the other three

The first table has the entries under "Clients" in the index of bugs, and the second those of its other sections whose cause was in a client. The second list comes from a search of the entries for client code and tests, so it may lack some.
"Its own tests" means that the suite cannot produce the trigger, and says nothing about the other three clients.

| Bug | For all four clients |
|---|---|
| `invalid-writes-stall-pipeline`, `denied-write-consumes-number` | `refused-writes`, added for this table. Both fixes were the node's, and the second also needs an eviction, which the case lacks. |
| `first-write-waits-for-reads` | `read-backlog`, added |
| `campaign-never-completes` | `cancelled-campaigns`, added, and `refused-grant-stream`. The case has fewer campaigns than overflowed Java's stack. The reopening of an idle stream takes 60 s, and has only Java's test. |
| `resignation-confirmed-by-failed-close` | `unconfirmed-close` |
| `python-calls-move-for-ever` | `slow-responses` |
| `evicted-client-unknown-outcome` | `evicted-client`, in part: it must accept an unknown outcome after a stall. Java, Go and Python test the inference with scripted nodes. |
| `callbacks-overlap-across-sessions` | `shard-lifecycle` |
| `checked-exception-stops-callbacks` | `shard-callback-failures` has failing callbacks. Checked exceptions exist only in Java. |
| `python-router-keeps-stale-table` | Not applicable: an adapter reports a stream's events, and the bug was in Python's attribute `current`. |
| `events-after-watch-close` | No case: an adapter's output does not show whether an event started before the close returned. |
| `blocked-callbacks`, `close-inside-callback`, `serial-callbacks-overlap`, `python-callbacks-delay-renewals`, `python-leave-misses-renewals` | No case: an adapter's callbacks cannot compute, call the client or be serial, and two of these depend on CPU time. Each language needs its own tests. |
| `close-waits-forever`, `futures-start-thousands-of-threads`, `futures-wait-behind-io`, `io-stall-starts-future-threads`, `interrupt-reaches-later-callbacks`, `shutdown-leaves-watch-listener-blocked` | Not applicable: Java's class loaders, executors and interrupts |
| `python-close-in-signal-handler` | Not applicable: only Python runs a handler within an interrupted call. |
| `dead-endpoint-hides-refusal`, `outdated-client-skips-lock-wait`, `raw-command-ignores-view` | Not applicable: only Java has administration and raw commands. |
| `start-after-leaves-range` | Not applicable: only Java's ranges have a cursor. |
| `unpaired-surrogate-in-key`, `unpaired-surrogate-in-name` | Not applicable: the adapter protocol is UTF-8, which cannot carry one. Python and Node test a key with one. |
| `discarded-result-hangs-client` | Not applicable: the node's bug |
| `close-keeps-election` | `shard-close-with-election`, added |
| `java-ends-session-at-first-refusal`, `native-clients-end-session-at-first-refusal` | `refused-grant-stream`, and `denied-grant-stream`, added |
| `node-failed-leave-waits` | `shard-failed-leave`, added |
| `rejoin-delays-close` | `shard-rejoin`, added |
| `native-clients-starve-renewals` | `slow-link`, `late-acknowledgements`, `overload-delay` |
| `client-multiplies-an-overload` | `late-acknowledgements`, `refusal-delay`, `overload-delay`, `refusing-members`. They check the rules for one client; the collapse needs thousands. |
| `python-exit-stops-renewals` | `shard-lifecycle`, with `cancel_tasks` |
| `python-release-waits-behind-preparations` | `shard-lifecycle`, for preparations that block. Those that compute are in the next row. |
| `python-releases-compete-with-preparations`, `python-release-waits-for-interpreter-lock`, `go-release-waits-behind-preparations`, `go-release-waits-for-scheduler`, `node-callbacks-delay-renewals`, `asyncio-pauses-delay-acquisitions`, `python-serve-gets-no-thread` | Its own tests: these depend on CPU time and on one runtime's scheduler. |
| `go-grants-wait-for-paced-preparations`, `grant-waits-for-unstarted-preparation` | Its own tests: the suite cannot keep a preparation from starting. Comparing the clients for the first found the second. |
| `paused-node-blocks-shared-name`, `java-waits-for-paused-address` | Its own tests, in all four: the suite cannot change an adapter's name resolution. Comparing the clients for the first found the second. |
| `event-loop-stalls-cost-grants` | Not applicable: Java and Go run no code of the application on the thread of their renewals. Python and Node have tests. |
| `duplicate-acknowledgement-after-suspension` | Its own tests: the suite can pause a process, and cannot suspend its host. |
| `session-retains-left-memberships`, `python-timed-out-calls-stay-in-memory` | Its own tests: an adapter does not report its memory. |
| `serial-loss-waits-for-callback`, `hung-serial-callback-unserves-shards` | Not applicable: only Java has serial callbacks. |
| `python-task-group-failure-ignored`, `python-on-lost-does-not-run` | Not applicable: asyncio's cancellation, and coroutines that need a caller. `shard-callback-failures` has ordinary failures. |
| `python-closed-observation-answers` | Not applicable, as `python-router-keeps-stale-table` |
| `python-ignores-keyboard-interrupt`, `python-interrupted-call-loses-result`, `python-interrupted-worker-skips-handoff`, `python-signal-ends-client-task` | Not applicable, as `python-close-in-signal-handler` |
| `python-child-of-callback-skips-close`, `python-host-names-need-default-executor`, `python-needs-clock-boottime`, `python-thread-start-skips-release` | Not applicable: Python's forks, context variables, executors, clocks and thread pools. Java's counterpart of the last is `loss-waits-for-executor`. |
| `namespace-denied-after-init` | No case: it was never reproduced. |
| `open-client-bugs` | No case: the suite has no expected failures. |

| Bug | For all four clients |
|---|---|
| `election-delivered-as-shard` | `shard-election-names`, added |
| `campaign-resigns-shard-in-flight` | The same, for a grant that has arrived. Go, Python and Node never resign such a campaign: after an unknown outcome and a refusal they give the session up. |
| `handoff-reported-after-move` | `shard-release-after-move`, added |
| `refused-join-consumes-first-join`, `ended-session-consumes-first-join`, `process-replaced-by-itself` | `shard-failed-first-joins`, added |
| `predecessor-wins-second-set`, `predecessor-displaces-successor` | `shard-second-set`, added, and `shard-replacement` |
| `takeover-across-namespaces`, `failed-first-joins-replace-both-processes`, `failed-join-makes-next-join-first`, `pending-first-join-displaces-successor`, `refused-concurrent-join-displaces-successor` | The two cases above, within one namespace. An adapter's client has only one, and the suite's nodes are not below feature level 4. |
| `rejoin-hides-loss`, `preparation-delays-release` | `shard-lifecycle`, `shard-rejoin` |
| `go-acquires-after-leave` | `shard-lifecycle` has leaves beside held discards, and does not aim at that race. |
| `late-renewals-discarded`, `late-worker-backs-off`, `regrant-loop` | `late-acknowledgements`, `passed-deadline`, `lasting-lateness` |
| `burst-costs-leadership`, `large-responses-cost-leadership`, `large-frames-on-slow-link` | `slow-link`, in part: it has one kind of bulk transfer. |
| `outage-never-ends-on-slow-disks`, `probe-outlasts-the-outage` | `refusing-members` and `slow-responses`, each without the other's fault |
| `standby-reports-no-views`, `new-worker-has-no-standby` | `replaced-primary`, `stopping-node`. They set no time limit for the first standby connection. |
| `clients-print-secrets`, `clients-refuse-valid-tls-files`, `invalid-line-hides-revocations`, `revocation-missed-beside-same-name`, `revoked-intermediate-is-accepted`, `client-accepts-revoked-node`, `open-connection-to-revoked-node` | `credentials`, `credential-files`, `certificate-chains`, `revoked-connections` |
| `rotated-token-file-is-not-read` | Its own tests, in all four: an adapter gets a token, not its file. |
| `queued-shards-move-unannounced`, `discarded-on-acquired`, `loss-waits-for-executor`, `run-worker-blocks-executor`, `exit-in-shard-callback` | Not applicable: Java's serial callbacks, executors and shutdown hooks |
| `resign-in-shard-callback-blocks` | No case: an adapter's callbacks cannot call the client. The guides of Go and Node forbid it. |

The eight added cases found the bug `rejoin-delays-close` again, and no new one.
