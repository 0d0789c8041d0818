# The JSON gateway ignored `Grpc-Timeout`

**Found by** an independent tester of 0.4.0: a Lock with a timeout of 1 s returned 200 after 6.1 s. etcd answers 504 after 1 s.

**Cause.** The gateway created each call's context without a deadline.

**Fix.** Both transports take the deadline from `TimeoutHeader`. At the deadline the gateway answers 504 and cancels the call, as if its connection had closed. An invalid value gets 400.

**Cost.** None.

**Test.** `EtcdGatewayTest.timeoutHeaderCancelsAWaitingLock`.
