// Package viewstamp is the client of Viewstamp, a coordination service with elections, fencing tokens,
// shard sets and linearizable keys.
//
// [Connect] returns a [Client], and [Client.GetNamespace] the keys and sessions of a namespace.
// A [Session] campaigns in elections and joins shard sets. All types are safe for concurrent use.
//
// A context limits only the call that takes it. Sessions, grants, memberships and streams last until they are closed.
// Each grant has a context of its own, which is cancelled at its loss.
//
// Every error is an [*Error], and matches either [ErrNotApplied] or [ErrOutcomeUnknown].
package viewstamp
