# Watches and grants stop after a shortage of buffers

**Found by** three independent testers (models), on real processes without any fault.

**Symptom.** After a burst of large writes, some watches delivered neither events nor an error, and elections were granted
to live sessions that never learned of it.

**Cause.** A connection's send window shrinks from 512 to 16 KiB while `buffer_bytes` is scarce. Streams pause when it is
full, and resumed only when a credit changed it from full to open. A response that was sent after the shortage enlarged
the window, so no credit saw that change.

**Fix.** `ClientSession` remembers that it has reported a full window, and notifies at the next credit that finds it open. A
full window always has a credit outstanding. Independently, `Reads` resumes the paused streams of writable connections
once a second, so any other lost notification costs a second.

**Failed attempts.** Two tests passed without the fix: shortages at random times under load, and a shortage caused by the
watcher's own puts. The credit normally arrives before the next response, so the test must withhold it by pausing the client.

**Tests.** `BufferShortageTest` and `PausedStreamTest`. The random simulator's events were too small to fill a window, so its phase `BUFFER_SHORTAGES` adds large
ones. With both parts of the fix removed, `simulate --phase BUFFER_SHORTAGES` failed 10 of the seeds 1-13 (1-4, 6-9, 11 and 12).

**A later fix delayed streams by up to a second.** It paused bulk streams while the buffers exceeded their budget, and left their resumption to the periodic
pass. CI found this when another change shifted a seed; 8 of 20 seeds then failed. Each tick now resumes the connections that wait for buffers, in turn and only
while there is room (`watchContinuesAsSoonAsExhaustedBuffersAreFree`).

**Cost.** One pass over a group's streams per second.
