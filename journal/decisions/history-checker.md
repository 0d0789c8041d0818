# History checker

**Problem.** Every answer of a run must be checked within the run's ten minutes. `forlane` records about 25 million
operations and `capacity` can record more. Generators are killed on purpose, and their writes must not look invented.

**Options.**

- A search for a linearization (Wing and Gong, Porcupine) needs no help from the system, but is exponential in the number
  of concurrent operations on a key, and says nothing about revisions, tokens or watches. Not built.
- Verify the order that the answers claim. Every answer has the namespace's revision, so the order is given, and it is a
  linearization if each result matches the state at its revision and revisions agree with real time. Chosen. Its limit:
  a system that reports no revision with a read cannot be checked across keys.

**Real time without sorting operations.** A write at revision r has position 2r and a read 2r+1. The first pass keeps the
earliest completion per position; a suffix minimum then gives each position a deadline for invocations. Reads are streamed
twice and never held.

**Unknown outcomes.** An observed value fixes the revision of its write. An unobserved unknown write may explain one
change, such as an absent key or a failed comparison. Unknown deletes are indistinguishable, so an observed deletion is not
attributed to a client, and order and fence checks skip it. 2,000 random histories of a sequential model with 40% of
requests or replies lost or rejected produce no false report.

**Recording.** Buffered files lose a killed generator's last writes. Memory-mapped files do not: a write is appended before
it is sent, and replaced when it completes. Chunks of 16 KiB per namespace let the checker read namespaces in parallel and
let a latency query skip old chunks. Latency is computed from the same records, so any window can be measured afterwards
and no second recording path exists.

**Measured** on a shared 32-core VM, 20 million synthetic operations, 17% writes:

| | |
|---|---|
| Recording, one thread | 0.44-0.56 µs and 49-56 bytes per operation |
| Check, 300 namespaces | 3.2 s |
| Check, one namespace | 48-50 s |

One namespace is checked by one thread. Its profile is led by the binary search in a key's writes (23%) and hash lookups
(21%); garbage collection pauses total 0.5 s. Splitting the second pass by key is the next step if `capacity-single`
approaches 100 million operations.
