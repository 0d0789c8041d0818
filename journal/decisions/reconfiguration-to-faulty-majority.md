# Faults during a reconfiguration can give the faulty nodes a majority

The simulator chooses a minority of each group's configuration and gives it lasting faults. In about one seed of 10,000, a reconfiguration
is proposed within 100 ms of them, and the faulty nodes are a majority of the next configuration, as when five members shrink to three.

No protocol prevents this. The primary asks every remaining member for a fresh sync before it proposes, and a member that fails just after
its answer looks like one that fails just after the change. Two of three members are then down, which no promise covers. Undoing the change
without them would be unsafe, since they may have committed entries in the new epoch.

The simulator used to skip the final reads of such a run, which could have hidden a lost write. It now lets the faults end, and then requires
progress and reads every key.
