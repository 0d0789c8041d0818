# A fresh client was once told that `default` did not exist, just after `init`

**Found by** an independent tester (a model), once on a busy machine. It did not recur in 123 runs and 1,614 creations, and no log was kept.

**Result.** Reading found no path to it, so nothing was changed. `ResolveCall` prints this message after four responses of one of these kinds:

| Response | Why it cannot follow a successful `init` |
|---|---|
| The catalog's record has no active group | `init` succeeds only through `NamespaceLifecycle.create`, after the active group has committed. A look-up is a linearizable read of the local replica, so a deposed primary fails with a retryable code. Only a deletion clears the group. An abort is a compare-and-set on the record with the pending group, so it cannot follow the commit. |
| `ControlContext.requireGroup` finds no descriptor | Both callers on this path publish the descriptor in the same task, and `EntryStore` applies it at once. |
| It finds a deleted descriptor | A tombstone needs a committed record that has dropped that id, and ids are never reused. An aborted first attempt of `init` has a lower id and no live descriptor, and the index by name omits tombstones. A namespace's deletion intent needs `namespace delete`. The other sources delete only catalogs. |
| A route whose id is not above `retiredGroupId` | That is 0 in a fresh client. It rises only if a group answers NAMESPACE_NOT_FOUND, which needs a seal or a tombstone. A group before its activation answers UNAVAILABLE, and a node without the replica NOT_PRIMARY. It also rises for a route with a higher id, which the next look-up then accepts. |

A node without a catalog, a timeout and an overload have retryable codes, which `AnyNodeCall` does not count as denials.

**What remains** is a client that reached another cluster on the same ports, in which `default` had been deleted or was still being created. The script checks neither that its own nodes have bound their ports, nor the cluster id.
That is a guess.
