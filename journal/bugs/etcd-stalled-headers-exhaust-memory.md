# Clients that stall in their headers exhaust a node's memory

**Found by** an independent tester (a model), on real processes with a heap of 512 MiB.

**Symptom.** 600 HTTP/1.1 connections that each stopped after 20,000 short headers or trailers ended the node with `OutOfMemoryError`. 9,000 connections that stopped in one header of 65 KB,
or in an HTTP/2 header block of 80 KB, made a put time out. 9,000 that stopped after a short header did no harm. None of them needs a credential.

**Cause.** A call is charged for its headers once they are complete. Before that, Netty holds them outside every budget. The limit of 64 KiB per connection had seemed small enough,
but a node admits one connection per 32 KiB of heap, and a header of five bytes becomes objects of over a hundred.

**Fix.** Both decoders reserve what they hold: `RequestDecoder` for HTTP/1.1, and `Http2FrameScanner` for HTTP/2. The part above 8 KiB has the priority of a large
message. If it does not fit, the connection is closed and the decoder frees it at once. The bytes also count for the checks of stalled and unauthenticated connections. Netty's buffer for one line never shrinks, so an HTTP/1.1 connection keeps the charge for its longest header section.

**Failed attempt.** The first fix reserved after each read and only closed the connection. Four of six test cases still failed: Netty frees a closed connection's buffers in a later task, and one pass of the event loop had read over a thousand connections by then.

**Alternatives.** A timeout for headers alone leaves the node exposed until it fires. A lower limit would bring back the closed connections of clients with large tokens. Counting bytes in front of Netty's `HttpServerCodec` cannot
tell where in a read a request ends, and that class is final, so the gateway now uses its two halves and answers HEAD itself.

**Tests.** `EtcdHeaderBudgetTest`, `Http2FrameScannerTest.reportsAHeaderBlockUntilItsLastByte`, and the HEAD and large-header cases of `EtcdGatewayTest`.
