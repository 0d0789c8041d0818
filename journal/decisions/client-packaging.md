# Packaging the client for applications

**Problem.** The client needs Netty 4.2 and protobuf 4. Spring Boot 3 pins Netty 4.1 and grpc-protobuf brings protobuf 3, so
it did not start in either.

| Option | Verdict |
|---|---|
| Build on the oldest versions | Ties the node to them too, and fails again with the next major version |
| A client without Netty and protobuf | A second transport and codec to maintain |
| Replace the API's protobuf types | Breaks released callers |
| One jar with both relocated, and plain overloads beside the existing methods | Chosen; 6 MB |

Relocating the classes does not rename Netty's native library, and a client that cannot load it silently uses NIO. So
`ShadedClientTest` looks for the epoll handler on a thread's stack.

## The JUnit extension

| Question | Rejected | Choice |
|---|---|---|
| Where nodes run | In the test JVM: they need Java 25, and their libraries would conflict again | Processes, started by the ordinary launcher, which also finds the JDK |
| Where their jars come from | A download or a container image, which need a network or an engine | Resources of the jar; 29 MB |
| Ending with a killed test JVM | A shutdown hook | A shell that kills the node when its standard input ends |
| Cutting off a client | `testkit`'s proxy, which needs Java 25 and Netty | A blocking proxy on JDK sockets |
| Expiring a session | Granting successors at once, which would give a test two leaders | The protocol's revocation |

Two surprises in Maven: the modules of one build see a shaded module's original dependencies, so those are optional; and below a `provided`
dependency some jars keep the scope `runtime`, so the first jar lacked half of Netty.
