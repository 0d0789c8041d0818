# Each new primary of the catalog restarted a deletion's wait

**Found by** CI, as an intermittent timeout of `deleteNamespace` in `ClientClusterTest`, and by an independent tester (a model),
who transferred the catalog's primary every 10 s.

**Cause.** The wait for the grants of a sealed group was one timer on the catalog's primary. Its successor sealed the group again
and began anew. The test injects no fault there. The node logs of its failing runs show the balancer, which starts 10 s after the
namespace's creation and moves one primary. If it chose the catalog's, the deletion took 10 s + 21 s against a timeout of 30 s.

**Fix.** The name's record holds the seal's revision and the remaining wait, which the primary lowers every 500 ms. A successor
continues from there, and needs no member of the sealed group. A record without the field, from an earlier release, gets the whole
wait. A workflow of an ended view can no longer write, so it does not compete with its successor on the same node.

A stored wall-clock deadline was rejected: a successor whose clock is ahead would free the name early.

**Test.** `NamespaceDeletionTest.waitForGrantsContinuesAcrossChangesOfTheCatalogPrimary`.

**Cost.** Two writes to the catalog per second of each wait. A change of primary adds its own duration and up to 500 ms.
