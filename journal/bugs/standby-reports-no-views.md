# The standby connection of three clients reported no views

## Symptom

A worker fell silent, and the primary was paused shortly before its session expired. A Go successor learned of its grant about 1 s after the TTL.

## Cause

The first guess was that the Go and Node clients lacked a standby connection and the handling of `node_stopping`. They had both, and so had Python. But they sent only pings on that connection, and a node sends `route_change`
only for groups that a connection has addressed. The protocol page did not say so. The stream of grants therefore stayed at the paused primary until an idle ping or a renewal was late.

## Fix

Each client sends `locate_primary` once per standby connection. When another member reports a new primary, the client demotes the former one and reopens its streams elsewhere, as Java does.
Waiting for a ping first would spare a live former primary's streams, but one that is cut off only from its peers answers pings. The conformance cases `replaced-primary` and `stopping-node` cover all four clients.

## Measurement

Three node processes with TLS. A leader with a TTL of 4 s was killed, and the primary got SIGSTOP 0.4 s before the expiry. Each client had a waiting candidate with a TTL of 30 s, all at the same time.
The cells are the delays of the grant beyond the TTL in ms, for six faults, at a load average of 86 to 97 on 32 cores.

| Client | Delay |
|---|---|
| Go, before | 811, 1,316, 386, 369, 1,356, 917 |
| Go | 72, 115, 75, 68, 483, 406 |
| Node | 72, 119, 77, 75, 484, 406 |
| Python | 73, 111, 76, 69, 483, 406 |

The last two faults delayed the three clients alike, which points to the overloaded servers. That was not confirmed.
