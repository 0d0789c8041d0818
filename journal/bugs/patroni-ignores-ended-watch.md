# Patroni never failed over after its watch had ended

**Found by** two independent testers of 0.4.0: one through a watch that a full node refused, one through a restore. The replica went on "following a leader" whose key was gone.

**Cause.** The node sent `canceled` and left the stream open. Patroni ignores `canceled`, and reads the keys again only when the response ends. etcd refuses no watch for memory, and its restore restarts the servers.

**Fix.** A watch stream ends once its client can send no further request and it has no watch, for whatever reason the last one ended. That is always so in the gateway, whose body is complete.

**Cost.** None. A gRPC client that keeps its side open is not affected.

**Test.** `EtcdGatewayTest.streamEndsWithItsLastWatch`, for a watch that ends at its creation and one that ends later.
