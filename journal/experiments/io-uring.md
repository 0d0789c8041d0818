# epoll against io_uring

**Problem.** Over a third of a replica loop's time on `forlane` is in the kernel, with one system call per read and write. io_uring can
submit those of an iteration together. The alternative (`uring`) runs the nodes on Netty's io_uring transport with its default settings;
the generators stay on epoll. [../decisions/comparison-method.md](../decisions/comparison-method.md) has the machines.

| Workload | Runs | Transport | Cores | Read p50 (ms) | Read p99 (ms) |
|---|---|---|---|---|---|
| `forlane` | One each, with three windows of 4 s | **epoll** | 19.0-19.5 | 7.2-8.9 | 26-36 |
| | | io_uring | 19.1-19.8 | 13.1-13.9 | 39-47 |
| `capacity --rate 600000` | Three each, alternating | **epoll** | 9.9-10.0 | 3.0-3.2 | 18-24 |
| | | io_uring | 9.4-9.7 | 3.0-3.3 | 19-29 |
| `forlane-small`, C1 only, at 2dbb151 with the prototype | Three each, alternating | **epoll** | 4.4-4.6 | 1.5-1.9 | 8.6-11.6 |
| | | io_uring | 4.4-4.5 | 1.6-1.7 | 7.5-9.9 |

io_uring saves 4% of the CPU time on `capacity` and nothing on `forlane`. In a profile of a quarter of `forlane`, three quarters of the time of a
send is in the TCP output path and loopback delivery, which batched submission does not shorten. Its higher latency on `forlane` is from one run. A possible
cause, not tested: `LoopPacer` sleeps at the end of an iteration, when io_uring's writes are queued but not yet submitted.

**Choice.** epoll. The gain does not justify a second transport, which container runtimes often block. Multishot receives with buffer rings
were not tried. The alternative is in bee5795, and 1ad0b53 removes it.
