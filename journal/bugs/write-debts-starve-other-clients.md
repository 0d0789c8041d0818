# The write rate debts of idle clients starved the others

**Found by** an independent tester (a model), on real processes, before any release had it. At `--writes-per-second 50`, 30 clients each sent 100 puts and a deletion, and disconnected.
Each later put of the only remaining client failed after 7 s.

**Cause.** A client [paid its debt with its turns](deletions-bypass-write-limit.md), and kept its position while it had no request. A waiting request is refused after 250 ms and loses its position, so it never passed more than 12 debtors.

**Fix.** Only clients with a waiting request take turns. The others pay with the tokens that no request needs.

**Cost.** While others use the whole rate, an idle client's debt remains, and its next puts pay it.

**Replaced.** Those clients made 3,000 puts in 0.6 s, because each new client could run up one debt. [A shared reserve](new-clients-exceed-write-rate.md) has replaced the debts.
