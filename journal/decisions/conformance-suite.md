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
