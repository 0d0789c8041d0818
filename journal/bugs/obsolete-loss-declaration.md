# An obsolete `node remove --lost` lost a write

**Found by** an independent tester (a model), on real processes with default options.

**How it showed.** n3 was declared lost, replaced under its name, and acknowledged a write with n1. n1 then started from a copy of
its disk while n3 was down. The group recovered without n3: the write was gone, token 3 followed token 4, and n3 exited. A second
trigger needed no old disk: a member whose link to n3 was down during n3's recovery kept the declaration for good.

**Cause.** A declaration ended only at a `Recovery` message of the current view. Nothing tied it to the incarnation that was lost.

**Fix** (`LossDeclarations`). A declaration ends

- at any message from the member. Replicas probe a declared member that looks reachable, because a declaration can arrive after the return, and an idle group is silent;
- when a crash vector shows that the member has begun a recovery. A recovery registers its incarnation with f+1 others, at most f
  have lost state, and a group recovery polls all of them, so an old disk always learns it;
- on a disk that is corrupt, or that the watermark or a crash vector proves old.

A group recovery raises the incarnation of an omitted member too. It now adds 2^20, so that others can tell an exclusion from a return.
Releases up to 0.2.0 add 1, which ends the declaration on newer nodes. That is safe, and the operator repeats the command.

| Option | Why not |
|---|---|
| End it at every rise of the incarnation, or at every reboot | A cluster of three with one lost node would need the command again after each reboot. |
| Store the incarnation with the declaration | The metadata's version would rise, which ends downgrades. The crash vector already holds it. |
| Participants refuse a proposal unless they hold the declaration | A member that was down during the command would block the recovery. |
| Raise the incarnation at the declaration | A delayed declaration would end a healthy replacement. |

One case stays outside the fault model, as the command's prompt says: the declared node returns with its old data directory before any
group recovery, so its incarnation never changes, and another disk is then rolled back to the time of the declaration.

**Tests.** `LossDeclarationTest`: six of seven cases failed before. The simulator's phase `OBSOLETE_DECLARATION` found divergent logs with the
earlier `replication` module in groups of three (first at seed 5) and of five (seeds 163 and 383 of 600).

**Cost.** Up to two probes a second per group, while a declared member looks reachable.
