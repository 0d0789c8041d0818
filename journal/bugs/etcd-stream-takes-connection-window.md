# One etcd stream could stop the keepalives of its connection

**Symptom.** A client on gRPC's C core sent 15,000 watch creations on one stream without waiting for their responses, and renewed a lease with a TTL of 5 s once a second
on the same connection. Responses to the keepalives paused for 6.6 to 7.5 s, and the lease expired. With 5,000 creations it survived, and so it did with 15,000 on 0.3.0.
No release had the bug. The machine was heavily loaded, and a creation took about 3 ms.

**Cause.** A watch stream handles one creation at a time. The [new transport](../decisions/etcd-api.md#the-transport) restored the connection's flow-control window only when a call
had consumed the input, and that window was as large as a stream's, 1 MiB. So the waiting requests of one stream filled it, and the client could send nothing on
any stream until the node had handled another 256 KiB. A client that did not read the watch stream could block its connection for good.

**How it was found.** By reading the transport. The first guess was that only an unread stream triggers it, and that 0.3.0 behaved alike.
The control run, which read the stream, failed too, and 0.3.0 passed.

| Option | Result |
|---|---|
| A connection window of four stream windows | Written first and discarded, because four such streams would still block the connection. |
| Restore the connection's window on receipt, and enforce each stream's window | Chosen. It also needs less state. |

**Cost.** A connection can now hold 1 MiB of unrequested input per stream instead of 1 MiB in all. That input was already charged to the buffer budget, and
a connection whose input does not fit is closed.

**Tests.** `GrpcConnectionTest.streamsWithFullWindowsLeaveTheConnectionWindowToOtherCalls` and `unrequestedInputBeyondTheBudgetClosesTheConnection`.
`unrequestedMessagesAreReservedAndKeepTheirStreamWindow` had required that neither window is restored before the call requests its input, and now requires that of the stream's.
On a node process with the fix, all 25 keepalives were answered within 0.1 s, whether or not the client read the watch stream.
