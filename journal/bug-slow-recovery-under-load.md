# Recovery under full load exceeded 5 s (cause not isolated)

**Found by** an independent tester (a model), with `scenario recovery-under-load`.

**How it showed.** With seed 730103, version 0.2.0 needed 6.8 s after a reboot and 12.1 s after a wipe. Version 0.1.0 needed 3.0 and 4.8 s.

**State.** One run of that seed at 5e2f60c passed unchanged, with 4.0 and 2.3 s. No change was aimed at it, and no bisection shows which one helped, if any.

With seed 1512 on an idle machine, 3ea24ef2 failed: 4.8 s after the reboot and 5.3 s after the wipe. The whole run, which includes overlapping faults, failed 199,744 of
its calls and lost 265 grants, without a history violation. 419af189 failed too, with 4.97 and 6.7 s, but without a failed call or a lost grant.

**What is known.** [recovery-time.md](recovery-time.md) shows that both releases recover equally fast on a core of their own, and that the node needs about 3 s
of CPU time. So the time follows the share that a saturated machine leaves it. The group's p99 before any fault was 101 and 245 ms in two passing runs, and 714 ms
in a failing one. In the latest run, 2.7 of the reboot's 4.0 s passed before the node listened.

That run still failed 5,607 calls outside the checked namespace. The generators' first failures name two namespaces and a refused connection. The scenario kills
one node while another is wiped, which stops any group of three that has both.

**Test.** Only the scenario. The limit is a speed, which no test in CI measures.
