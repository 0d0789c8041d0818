# `split-heal` missed its limit of 3 s

**Found by** an independent tester (a model), with `scenario split-heal --seed 730104` on 0.2.0: agreement after 3.06 s, and all nodes
alive after 3.2 s. The load generators were late too.

**Result.** At 51bf52a the unchanged scenario passed its one run on that seed, with 2.21 s and 2.18 s. No change was aimed at it.

**Cause: not established.** The suspect is a shortage of CPU. In the passing run, the slowest node answered only three polls, after 296,
1,417 and 2,210 ms, although the poll interval is 100 ms. One more poll of that length would have exceeded the limit, so it may fail again.
