# Monitoring

**Readiness.** A replica that resumes from its disk is `normal` at once, however much it has missed, so its own status
cannot tell whether the next node may restart. Comparing commit numbers would flap under load, because the two samples
are a round trip apart. `/ready` therefore asks the primaries of the node's groups whether they count it as caught up,
the same test that permits a transfer of the primary. It costs one call per peer. The probe needs no credential, so
callers share one result for 500 ms.

**Counters.** The Prometheus client's labeled counters cost a lookup and an atomic addition per request. `LoopCounters`
has one padded row per event loop, and a scrape sums the rows. Without the listener the observer's methods are empty.
The cost on the request path has not been measured.

**No namespace label.** With 300 namespaces it would multiply every series. The metrics count groups, and the status
page names them.

**The page.** At 60 nodes and 300 namespaces it has 90 kB, and a scrape has 144 series. Outages were first merged by
cause and remedy, which merged nothing when the remedy names the namespace; they are now merged by cause.

**One request per connection.** This removes pipelining, idle state and per-connection queues. It costs one TLS
handshake per scrape. Refusing new connections at the bound would let silent ones fail the liveness probe and get the
node killed, so the oldest silent one is closed instead.

**The warning about a duplicate node name.** It fired on any gossip entry of another process with a higher incarnation,
which an earlier run has after the wall clock is set back. The first attempt warned only after five refutations in a
row, on the guess that two running processes keep superseding each other. A test with two managers of one name saw no
conflict at all: peers send only to the address with the higher incarnation, so the other process never hears of it.
The address decides instead. An entry with the node's own address is an earlier run; any other is reported once.
