# Netty reported a leaked buffer during the tests

**Symptom.** Some runs of `.ci/run` logged a leaked `ByteBuf` on an I/O thread of the Java client, and passed.

**Finding it.** Netty samples one buffer in 128, and logs a leak on whichever thread allocates next, so the thread said nothing about the cause. Reading `NettyConnection` found nothing.
`RecordingLeakDetector` tracks every buffer, and `LeakCheckExtension` collects garbage after each test class. That found two causes, both in test code:

| Test | Cause | Fix |
|---|---|---|
| `EtcdBudgetTest`, about 200 buffers | Its gRPC client never reads some responses. gRPC keeps their buffers once the node has ended the stream, even after `shutdownNow`. | `EtcdClient.close` reads them first. |
| `TlsProvidersTest` | Its embedded channels were never closed. | It releases them. |

The first one shares a JVM with Java clients, so it is the likely source of the report. The original log was not kept. No leak was found in the product.

**Cost.** One stack trace per buffer in test JVMs, and one garbage collection per test class that has used Netty.

**Not covered.** Node processes, where detection is off, and the relocated Netty of the shaded client. The tests of `server` and `etcd-api` run the node's own code in the test JVM.
