# Failures inside a node

## Problem

After an exception or a failed write, memory and disk may disagree, and the node must never answer from that memory.

## Options

1. **Exit the process.** Simple, but a full disk would need a supervisor that restarts the node until space is free, and
   one bad command would stop every group on three nodes.
2. **Reopen the whole node** for every failure. One path, but a namespace that keeps failing would keep causing view
   changes in all the others.
3. **Reopen for shared failures, rebuild one replica for its own.**

## Choice

The third. A storage failure, or an exception outside a replica, closes the port and all connections, so peers fail
over as after a kill. The node then opens its storage again, with a backoff of up to 2 s.

For one replica, replaying the shared WAL is impossible while other groups write to it. `GroupLog` therefore keeps
references to the metadata and entries that it has handed to the WAL. They are immutable and shared with the replica's
log: one pointer per recent entry, and a reader of the [packed](capacity.md) older ones. Once those writes are durable, the replica restarts from them and from its
checkpoint file, exactly as after a process restart. The backoff grows to one minute.

A checkpoint that passes its checksum but does not decode makes its replica corrupt. The file is kept in the `damaged`
subdirectory, because the cause may be a software version rather than the data.
