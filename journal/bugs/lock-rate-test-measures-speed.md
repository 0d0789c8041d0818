# A test of locks behind a read rate measured speed

`EtcdLimitsTest.backlogBehindTheReadRateDelaysNoRenewalOrLock` took 50 locks while 200 rate-limited gets were pending, which they are for 10 s. That needed 3.7 s, and 11 s while the host took a third of the CPU time.

My first replacement took four batches of 15 locks in one namespace. It failed too, and I suspected a lock that waited behind the gets. Timing each call showed none above a second: once the first batch of gets had timed out, the client shed new ones at once.

Each batch now has its own namespace. A lock that waited for the gets, or for the rate of one read a second, still fails it.
