# Conditional administrative changes

## Problem

An operator's command times out, the operator sends another, and an attempt of the first arrives afterwards. Requests for names, nodes and members were already bound to the state in which they began.
`set-quota`, `transfer-primary` and the commands on a shard set were not. At feature level 3, `DelayedSettingsChangeTest` still shows a timed-out resize undoing a later one.

## Settings and shard sets

A namespace has one `settings_version`. Every successful administrative command raises it, also one that changes no value: otherwise "set it back" would not stop a delayed change.
`Command.expected_settings_version` makes a command conditional. `LogExecutor` applies both rules, so a new setting only has to return true from `CommandHandler.isAdministrative`, and its client to call `DefaultRawNamespace.changeSettings`.

| Option | Verdict |
|---|---|
| A deadline in the request | Needs clocks that agree. |
| A version for each setting, shard set and worker | Fewer conflicts, but state and a read for each scope. A version must also outlive its set. |
| One version, and a conflict is an error | Twenty parallel drains of a deployment would mostly fail. |
| One version, and a client that still waits reads it again | Chosen. A call that has not returned is concurrent with the other one, so either order is right. |

Drains, resumptions and unpins do not conflict with their own kind, and other conflicts are followed by a random delay, since [300 simultaneous commands timed out](../bugs/administrative-commands-starve-each-other.md).

The cost is one read before each command. One client runs its commands on a namespace one at a time, so that a repetition cannot overtake a later command; a queued command takes the version from its predecessor and needs no read.
They no longer keep their order with the client's other writes. Below level 4, and from earlier clients, commands stay unconditional, but from level 4 they raise the version.

## Transfers of the primary

A transfer is bound to the epoch, the view and the settings version. The primary compares them on the group's loop, directly before it starts the view change.
A transfer succeeds only once the group has left that state, so every attempt of an earlier request is void by then.

Epoch and view alone were the first plan. They do not change when the requested member is already the primary, and a delayed transfer then undid that command.

| For a transfer to the present primary | Verdict |
|---|---|
| A view change to the same member | Delays requests and restarts session timers, for a command that should do nothing. |
| A counter in the primary's memory | One more kind of version, which must survive or detect a restart. |
| Raise the settings version, by setting the unchanged quota | Chosen: one log entry, and no new command. |

If the state changes with another primary, the node answers with a new binding. Clients since 0.3.0 repeat a request with any binding that they receive, so only one that still waits continues.

A first test stalled the target's disk to keep a transfer waiting. It did not wait, because a member counts as caught up while it lacks little of the log. The test now holds back the call to the primary at many offsets, and fails if the primary ignores the condition.
