# Which backups get a Prepare at once

**Problem.** A commit needs f+1 copies, but all 2f+1 members receive, sync and acknowledge each small batch. The alternative (`thrifty`)
sends Prepare at once only to the f backups that confirm reads, and to the others on the 20 ms tick.

**Measured** as in [../decisions/comparison-method.md](../decisions/comparison-method.md):

| Workload | Prepare goes at once to | Cores | Write p50 (ms) | Write p99 (ms) |
|---|---|---|---|---|
| `forlane` | **All backups** | 18.5 (18.4-19.9) | 17.4 (13.5-33.0) | 65 (45-194) |
| | f backups | 18.0 (17.8-18.5) | 16.8 (13.7-24.5) | 57 (38-104) |
| `capacity` | **All backups** | 9.6 (9.5-9.7) | 3.8 (3.5-4.4) | 9.1 (8.7-12.5) |
| | f backups | 9.0 (9.0-9.1) | 4.6 (4.4-4.7) | 28 (16-141) |
| `forlane-small` | **All backups** | 3.6 (3.4-4.1) | 1.5 (1.4-2.5) | 5.1 (4.7-12.3) |
| | f backups | 3.7 (3.4-3.8) | 1.9 (1.7-2.1) | 16 (8-20) |

**Choice.** All backups. Deferring saves 3-5% of the CPU time on the large workloads, but triples the write p99 on the two that have idle
cores: a commit then waits for every slow sync or pause of f+1 particular members. A deferred backup that becomes primary would also have
to fetch entries first. The alternative is in bee5795, and 1ad0b53 removes it.
