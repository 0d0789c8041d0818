# An expired call of a Python etcd client closes its connection

**Found by** an independent tester (a model). With deadlines of a few milliseconds on one connection of Debian's grpcio, its watch ended and over 400 other calls failed in 20 s. With etcd 3.4 none did.

**Cause.** If a call expires before its headers are written, that client still sends RST_STREAM. HTTP/2 defines this as a connection error. Netty raises it, and Go's server does not.

**Why it stayed open in 0.3.0.** The frame is rejected inside the decoder that gRPC constructs. A fix would have to parse and filter every frame of every connection before it. That was not attempted, because an error there could corrupt requests, whereas this bug only makes calls fail.

**Fix.** The fear was too great. `IdleResetFilter` (now `Http2FrameScanner`) reads only the nine bytes of each frame header, copies nothing, and changes one byte: the type of such a
RST_STREAM becomes an unknown one, which HTTP/2 ignores. It passes slices of the read buffer on, and holds back only an incomplete header.

**Tests.** `EtcdProtocolTest.resetOfAnUnsentCallKeepsTheConnection`, and `Http2FrameScannerTest` at every read size.
