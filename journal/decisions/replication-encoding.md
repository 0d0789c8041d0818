# The encoding of replication messages

**Problem.** Client and control messages are protobuf, but `MessageCodec` is a flat encoding of 350 lines. Is that code worth having? The
alternative (`protobuf`) encodes the four messages of normal operation as protobuf, and copies each entry once, as the flat encoding does.

**Measured** as in [comparison-method.md](comparison-method.md):

| Workload | Encoding | Cores | Write p50 (ms) |
|---|---|---|---|
| `forlane` | **Flat** | 18.5 (18.4-19.9) | 17.4 (13.5-33.0) |
| | Protobuf | 18.7 (18.5-20.0) | 16.8 (13.7-31.4) |
| `capacity` | **Flat** | 9.6 (9.5-9.7) | 3.8 (3.5-4.4) |
| | Protobuf | 9.7 (9.3-9.8) | 4.7 (3.9-4.8) |
| `forlane-small` | **Flat** | 3.6 (3.4-4.1) | 1.5 (1.4-2.5) |
| | Protobuf | 3.7 (3.5-4.1) | 1.7 (1.5-2.0) |

Protobuf's medians use 1-3% more CPU time, and every pair of ranges overlaps. Entries are opaque bytes in both encodings, so the
system calls around a message cost far more than its fields.

**Choice.** The flat encoding stays, but not for speed. It is the released wire format, it keeps `replication` free of protobuf, and
protobuf would still need a conversion to and from the sealed `Message` records. The alternative is in bee5795, and 1ad0b53 removes it.
