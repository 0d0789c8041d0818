# Modules of the test tools, and the time of the test suite

`testkit` had 18,500 lines in six products. The simulator needed only the history checker, yet inherited the command and ZooKeeper.
The full CI run took 782 s on 32 cores.

## Modules

The tools are now `history`, `harness`, `benchmarks`, `scenarios`, `demo` and `system-tests`, and `testkit` is only the command.
The Java packages kept the prefix `io.viewstamp.testkit`, because the manual names classes in it. `ArchitectureTest` forbids package cycles.

| Considered | Decision |
|---|---|
| One random fault planner for `random-faults` and `check-promises` | Not done. One overlaps faults and the other injects them in turn, so a merge would change what each seed tests. They share the steps of a fault, in `ProcessFaultInjector`. |
| The etcd, security and command tests in their product modules | Not possible. They start nodes through `harness`, which depends on those modules. |
| The storage crash tests and the fuzzers in their product modules | Not done. They need the simulator's disk and input reader, which would have to become further modules. |

## Parallel tests

In one log, `ScenarioTest` alone took 260 s of its module's 334 s, so more forks could not shorten that module. Now modules, test classes
and the small scenarios each run one task per 8 cores. Below 16 cores nothing changes.

Four scenarios at a time took 88 s on a busy 32-core machine, and two at a time 247 s on 4 cores; one run each.
JUnit runs them on its worker thread pool, because a
`ForkJoinPool` adds a thread whenever a test waits for a future, and would exceed the limit.

Maven starts a module only after the tests of its dependencies have passed. Building first and then testing all modules at once would
be faster, but needs one Maven process per module and was not tried.
