# Identify disks and configurations, not names

## Problem

Three open bugs had one cause: a node was its name, and a name proves nothing.

| Bug | What the name hid |
|---|---|
| [A mistyped data directory marked the intact one as old](../bugs/wrong-data-directory.md) | An empty directory can be a wiped disk or a wrong path. |
| [A replaced node took its name back](../bugs/replaced-members-with-reused-names.md) | A node at an earlier address can be the same disk or its predecessor. |
| [An empty node joined an earlier cluster](../bugs/removed-name-joins-old-cluster.md) | An empty node can be a wiped member or a stranger. |

Each had been patched by a heuristic: gossiped former addresses, a one-way message that neither side counted as a connection, and a
preliminary client connection to removed nodes. All three are deleted.

## Rules

1. Each data directory has a random id (`DiskId`). A directory of an earlier release gets one when it is first opened.
2. The runtime directory records the id and the path. A directory with another id, or none, is refused while that path still holds the id. So is an [old copy](../bugs/old-copy-at-another-path.md). A directory [without data](../bugs/empty-majority-makes-disks-old.md) is not protected.
3. Each node gossips its id, its address and a hash of its seeds (`NodeDisks`). A disk that finds another under its name records that one as superseded.
4. Handshakes refuse a superseded disk at any address but its successor's. Its process exits, and keeps its data.
5. An empty node accepts a connection from an initialized cluster only if that carries the hash of its own seeds.

## Options

| Question | Option | Verdict |
|---|---|---|
| Where the id is stored | A record in the WAL | Unreadable without a replay, so another path cannot be checked, and an operator cannot reset it. |
| | In the manifest | 0.3.0 would refuse the new version, which ends a downgrade before feature level 4. |
| | **A file** | Chosen. Deleting it is the explicit way to bring a superseded disk back. |
| What supersedes | Every new id, everywhere | Breaks a promise. A node that is wiped and then restored from an old copy must recover without an operator. So would a majority that once started without its volumes: their only intact disks would be refused. |
| | **A new id, except at the successor's own address** | Chosen. Two processes cannot share an address, so there the old disk is only an old copy, which recovery handles. |
| How disks are ordered | A generation number | An empty node that joins through a partial state draws too low a number, and then *it* exits. |
| | **A list of superseded ids** | Chosen. A node exits only on a recorded fact. The list keeps the last 32. |
| Where the record is gossiped | New fields of the member entry | Any restart raises that entry's incarnation, so the returning disk would overwrite the record. Also, 0.3.0 writes unknown fields last, so a field number below its highest gives one entry two hashes, and anti-entropy never settles. |
| | **An entry of its own** | Chosen, in the form of a node intent, because 0.3.0 rejects a new kind. |
| Who may invite an empty node | Nobody | A wiped node whose only seed is itself never returns. A prototype broke nine tests. |
| | **Whoever knows its seeds** | Chosen. |

The entry is last-writer-wins, so two details keep the record from being lost. A new disk publishes version 0, which loses to every established entry, until it has
completed an exchange with an initialized node. And a supersession raises the version by 2^20, which no change of address by the isolated predecessor overtakes.

## A wrong guess

I expected that merely connecting to a former address would make the process there connect back, be refused and exit. With two replaced nodes it does not: each finds the caller's name
among its own live peers, at the old address, and never calls the successor (`DisasterRecoveryTest.replacedMembersWithReusedNamesRefuseClients`). So the call carries the holder's entry.

## What no server can decide

An empty node with the name, the address *and* the seeds of a member has exactly the inputs of that member after a wipe, which must join. A node that knows of the member's removal
says so, and is refused. One that has missed it cannot. The guarantees state this as the assumption "Distinct clusters".

*Checked by a second developer:* the argument stands. The two nodes have the same disk, options and messages, and the wiped member must join without an operator. Only a further input that differs, such as a cluster name in the
configuration, can separate them, and an operator who reuses names, addresses and seeds would reuse that too. `StaleGossipTest.emptyNodeOfANewClusterDoesNotJoinAnEarlierOneThatKnewItsSeeds` is an expected failure.
A third developer agrees.

A directory that was replaced while it ran 0.3.0 has no recorded id. Its first start with 0.4.0 draws one, which looks like a successor's. That was [fixed later](../bugs/directory-replaced-before-disk-ids.md).

The default runtime directory is named after the data directory, so rule 2 protects only nodes with `--runtime-directory`, as the systemd unit and the Kubernetes manifest have. Naming the default after the node
and its address would refuse every second `viewstamp dev` in another directory.

## Cost

| Item | Cost |
|---|---|
| The id | 12 bytes, and one sync of the file and one of the directory at the first start |
| The refusal of a wrong path | A disk that is replaced by one at a new path needs the old directory renamed first. |
| The gossip entry | About 80 bytes for each node on every node, and 30 more for each superseded disk. It changes only with the disk, the address or the seeds. |
| Handshakes | Up to 45 bytes more, and one map look-up |
| The seeds | A wiped node with changed seeds needs a running member among them. |
