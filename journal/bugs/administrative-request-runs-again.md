# A delayed administrative request acted on a later state

**Found by** an independent tester (a model). A paused node repeated a finished `namespace delete` and destroyed the restored
namespace. A finished `create` revived a deleted name. An interrupted `delete` destroyed the namespace that a forced recovery had
just saved, and an interrupted `force-recover` ran 20 s later and replaced a group whose majority was returning.

**Cause.** A request named only a namespace, and the catalog kept one token per name. The forwarding node retried for the whole
timeout, with or without a client. Drains, moves, removals and the balancer took their version when they arrived, so a late
duplicate undid later commands.

**Fix.** A request now takes two round trips. The first returns a *binding*: the latest group of the name, the version of the
intent, or the process of the node that is declared lost. Every later attempt carries it, and has no effect on any other state.
For released clients, the node binds on arrival, and the catalog keeps the last 64 tokens of each name. A deletion or forced
recovery that is refused after 1 s returns to the client, so its retries end with the command.

**Rejected.** A group id from the client's route may be stale, and a deletion would then report a false success. Cancelling a
request when its connection closes does not cover a paused node.

**Limits.** A catalog primary of an earlier release ignores bindings. A released client's delayed drain, removal, move or balancer
request still takes a new version. A delayed `transfer-primary` can move a primary again, as the balancer may.

**Tests.** `DelayedRequestTest`, `AdminBindingTest`, `ForcedRecoveryTest.nodeLeavesTheRetriesOfARefusedRecoveryToItsClient`.

**Cost.** One more round trip per command, and up to 1 KB in the record of a name that is often recreated.
