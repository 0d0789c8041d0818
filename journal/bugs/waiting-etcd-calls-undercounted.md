# Waiting etcd calls retained more than they reserved

**Found by** an independent tester (a model). No node exited.

**Symptom.** A waiting Lock or Campaign was charged 4 KiB, but took about 19 KB with a name of 4,000 bytes, or 11 KB with 190 headers.

**Cause.** Headers and keys were not charged. The request was released after the first write, although a repeated Campaign keeps its value for a PING and a second write.

**Fix.** Every call reserves its headers beyond 1 KiB, and a wait reserves four times its name. The request stays reserved until the last step that holds it ends, also after a cancellation.
With 8,000 such calls with headers, the live heap of a node with 256 MiB fell from 92 to 33 MB.

**Other calls.** Observe keeps its request reserved, each watch reserves its own, and a keepalive holds only ids.
By reading, the key of a predecessor or an observed leader is still undercounted by up to 4 KiB if a plain put has made it much longer than the name.

**Test.** The three tests of `QueueBudgetTest` failed without the fix.

**Cost.** One pass over the headers of each call. Calls with long names or many headers are refused earlier.
