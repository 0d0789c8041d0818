# Recovery under full load exceeds 5 s (open)

**Found by** an independent tester (a model), with `scenario recovery-under-load`.

**How it showed.** With seed 730103, version 0.2.0 needed 6.8 s after a reboot and 12.1 s after a wipe. Version 0.1.0 needed 3.0 and 4.8 s.

**State.** One run of that seed at 5e2f60c passed unchanged, with 4.0 and 2.3 s. No change was aimed at it, and no bisection shows which one helped, if any.

With seed 1512 on an idle machine, 3ea24ef2 failed: 4.8 s after the reboot and 5.3 s after the wipe. The whole run, which includes overlapping faults, failed 199,744 of
its calls and lost 265 grants, without a history violation. 419af189 failed too, with 4.97 and 6.7 s, but without a failed call or a lost grant.

**What is known.** [../experiments/recovery-time.md](../experiments/recovery-time.md) shows that both releases recover equally fast on a core of their own, and that the node needs about 3 s
of CPU time. So the time follows the share that a saturated machine leaves it. The group's p99 before any fault was 101 and 245 ms in two passing runs, and 714 ms
in a failing one. In the latest run, 2.7 of the reboot's 4.0 s passed before the node listened.

That run still failed 5,607 calls outside the checked namespace. The generators' first failures name two namespaces and a refused connection. The scenario kills
one node while another is wiped, which stops any group of three that has both.

**Where the time goes.** In the run of 6.7 s, the wiped node listened after 1.1 s. The logs of another failing run, of 8.2 s, show about 1.2 s until it listened, 0.7 s
until its 18 replicas had started, and 6.4 s of state transfer. Its first replica recovered 3.7 s into that transfer, and the others followed at intervals below 1 s.

A reduced case had three nodes with heaps of 1 GiB on four cores of a busy machine, one namespace of 50 MB, 16 of 7 MB, and up to 1,500 puts a second. Each row is
four wipes in one cluster, in the order of the runs. Times are seconds from the launch, and the last two columns are sums over the threads until the large replica was normal.

| Build | Listens | Replicas started | Large replica normal | CPU time | Waiting for a core |
|---|---|---|---|---|---|
| f96baf15, beside a build | 0.8-1.1 | 1.0-1.3 | 2.0-2.7 | 3.0-4.0 | 3.7-6.8 |
| 0.1.0 | 0.7-0.8 | 0.8-0.9 | 1.3-1.7 | 2.3-2.8 | 1.6-2.9 |
| f96baf15 | 0.5-0.7 | 0.7-0.8 | 1.2-1.5 | 2.6-3.4 | 1.6-2.3 |
| 0.1.0 | 0.7-0.8 | 0.9-1.0 | 1.4-2.2 | 2.4-3.3 | 1.9-3.9 |
| f96baf15 | 1.0-1.1 | 1.1-1.3 | 2.2-3.1 | 3.8-5.8 | 3.8-6.7 |

So no fixed wait explains the failure: the fastest transfer took 0.6 s, of which the rate limit of 200 MiB/s accounts for about 0.25 s. The time follows the CPU time and the wait
for a core. The compilers take 35-45% of the CPU time, and the main thread and the replica loop about a fifth each. The median was 3.5 s of CPU time, against 2.6 s for 0.1.0, and
half of that difference is compilation. The runs are too noisy to show how much slower that makes a recovery.

The reduced case has no proxies and no saturated sources. At full size each download window, and each 4 MiB of log, also costs a round trip through those; that share
is not measured. Reading the memory and disk admission showed no wait for an empty node. Nothing was changed.

**Test.** Only the scenario. The limit is a speed, which no test in CI measures.

At 06c3ace2, one full-size run of seed 730103 on an idle machine needed 5.2 s after the reboot and 6.9 s after the wipe. Its other checks passed.

After starts began to inherit the WAL, one run of that seed needed 6.1 s after the reboot and 13.6 s after the wipe. The machine was saturated, and its CPUs waited 270 s in all for the host's during 280 s.
The run was ended before its history check, and the time was not analyzed.

**A search for a new wait found none.** The scenario ran twice with 8 nodes and 16,000 ops/s on four cores of a busy machine, which gives each node about the same share and data. One wipe took 5.3 s, and the other wipe and both reboots 4 to 5 s.
No node was judged sick, and the traced download of the large replica neither failed nor started late.

| Phase of the wipe of 5.3 s | Time (s) |
|---|---|
| Until the node listens: the JVM, the options, preloaded classes and an empty storage | 2.0 |
| Gossip brings its groups | 0.4 |
| Links, polls and the checkpoint's offer | 0.5 |
| The download, with its syncs and its measurement | 1.4 |
| The log after the checkpoint | 0.9 |

Each phase follows the node's share of a core.

**Why a slower machine hurts the wipe most.** At 26,000 ops/s, one reboot took 5.9 s and the wipe 21.7 s, much as in the failing full-size run. The first small replica recovered after about 9 s, and the large one last.
Its precedence in `DownloadScheduler` ends after 2 s, and it then shares the node with all others. Some sources were also reported as starved during that run.

A precedence that lasts while chunks arrive, for up to 8 s, was written but not kept: both runs to measure it timed out in their set-up on an overloaded machine. It could not meet the limit either, since the phases
before the download take 3 s even at 16,000 ops/s.

Without G1's refinement and with paced loops, one full-size run of seed 730103 needed 5.4 s after the reboot and 6.2 s after the wipe, on a machine with 29 of 32 cores busy. It was ended before its history check.
