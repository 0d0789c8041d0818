# Runs of random-faults

Each seed ran on its own 8-core VM with `--duration 3m`.

| Commit | Seeds | Faults | Checked operations | Result |
|---|---|---|---|---|
| 3c32644 | 701-720 | | | 18 passed. Seed 708 did not start and seed 705 did not finish in time: the fault proxy could not bind its ports, because those VMs' ephemeral range begins at 16,384 and the port allocator assumed 32,768. It now reads the range. |
| f1c01fd | 801-820 | 3,505 | 6,594,456 | All 20 passed: no violation, and every group served after each round without an operator. |
| f1c01fd | 876 and 877, `--etcd-api --duration 2m` | 233 | 531,855 | Both passed. |
| 145c306 | 9001-9020; the even ones with `--two-losses`, the first two with `--etcd-api` | 3,693 | 6,651,157 | All 20 passed. The longest recovery after a round took 13.0 s. |
| 531f346 | 10001-10020, with the same options; ten at a time on one 32-core VM | 3,459 | 7,256,635 | No history violation. 19 passed; in 10019 a stopping node logged an exception, because its acceptor had passed a connection to a loop that was shutting down. bab3122 orders the two. |
| c04b989 | 11001-11020, in the same way | 3,880 | 6,910,988 | All 20 passed. |

With `--two-losses`, seeds 1 to 11 passed, two or three at a time on one VM: 2,083 faults and 3,639,960 checked operations.
163 of the faults destroyed the state of two nodes at once. Reconfigurations run during the faults, so the pair is safe only
if no group can have three members: this mode resizes nothing, and never chooses two of the three first members of the
catalog or of the first namespace.
