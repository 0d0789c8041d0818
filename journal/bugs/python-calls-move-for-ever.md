# A slow Python call moved between members for ever

**Symptom.** With writes and renewals answered after 1.2 s and reads at once, a leader with a TTL of 20 s lost its grant, although every renewal was answered. No release had the bug.

**How it was found.** A mutant that counts the deadline from the response passed the conformance suite. It never accepted a response that was delayed by 1.8 s, and neither did the correct client.

**Cause.** A member that answers pings but no call gets 500 ms, doubled with each move. One counter served all calls, and any response reset it. The stream of grants moves with the calls and is answered at once,
so the time never grew. The client awaits only its latest attempt, so it discarded each response.

**Fix.** Reads, writes, renewals and streams of grants each have their own time. It is twice that queue's last long wait, grows by at most a factor of two per event, and is forgotten after 30 s.
A reset at each response would have made every slow call pay for the shorter attempts again. The case `slow-responses` failed before the fix.
