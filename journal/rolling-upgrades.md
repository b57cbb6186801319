# Rolling upgrades

## The problem

Both upgrades so far stopped every node, and the only way back was a backup. The version in the state simply rose with the first entry that a new leader wrote.
Apply also passed over kinds of entry and fields that it did not know. A release that forgot to raise a number would have let its servers diverge in silence.

The step from 3835a9c still stops the cluster. That release has no committed version, and a server of it that restarts can delete events, so a mixed cluster is what we least want.
Its handshake also refuses any other number, and the path of set 0's bundles has changed. It moves to version 3 with no command, because the fixes of lost events depend on that version.

## What was chosen

| Question | Choice | The other option, and why not |
| --- | --- | --- |
| What raises the version? | A command that the leader logs after it has asked every server and storage node anew | The first entry of a higher version, as before. It cannot name a release, and any door could cause it |
| Which version does an entry carry? | The lowest whose layout it has, and the cluster must have that already | Always the cluster's. Then every door and lane needs the version, and an entry that is in flight during the raise is wrong |
| How do storage nodes and gateways learn it? | From any handshake. The leader shakes hands again with a storage node whose report is behind, and links get it with the topology | Closing all connections at the raise is less code, but would cause an election |
| Where does a node keep it? | In the name of the folder's label, with the release that wrote it | In a file's bytes, which can be damaged, and which 3835a9c would not look at |
| A client's unknown field? | The door refuses the command | Stripping it. A new option, such as a dry run, would be dropped in silence, and the command carried out |
| Where does the second program of the test come from? | `go build -overlay`, with eleven edits that the test holds | A build tag needs a stub in the product for each difference. A patch file breaks whenever a nearby line or a folder moves |

Only the chosen options were built.

**Knowing a field is not enough.** A door of the new release knows the new fields, and would log them for an old server, which would stop. So each later field and enum value is listed with its version
(`addedIn`), and counts as unknown until the cluster has that. A test holds the list of version 3's fields, and fails for a field that is in neither. Enum values need this too:
an old server refuses a value that a new one accepts, and the two diverge.

**One check runs three times.** Apply must stop at anything unknown, so one such entry would stop every server for good. The door therefore refuses it, and so does the leader, in case a door has a bug.
The price is one more parse of each entry of commands at the leader, and three walks over it. Entries of appends are not parsed. Entries of versions 1 and 2 are exempt, since those releases logged whatever a client sent.

**The label makes 3835a9c harmless.** It already refuses any label but `v1`, before it opens another file. With the label unchanged it would have opened the log and the runs before it met an entry that it could not read.
On a server's and a storage node's folder it now prints "has format v3+RELEASE, and this program reads v1: use a newer Driftproof", and the checksums of all files stay the same.

**A leader commits any version that it knows of and its state lacks.** This one rule starts a new cluster at the newest version, from the label that `found` wrote, with no change to the first snapshot.
It also restores a raise that was lost with the end of the log.

## What was shown

- `TestRollingUpgrade` runs three servers, three storage nodes and two gateways over TLS, with eight workers. Its version 4 has another layout of ticks, other entries from doors, and another snapshot.
  It upgrades each node by the manual's commands, kills that node and the leader, takes nodes of each kind back, refills a server from the other release, and raises the version. No lease was lost.
  In six runs on an idle machine of 32 cores, each of about 1.2 million events, the longest wait of an append in any step was 33 ms, when a gateway restarted. The limit is 1 s.
  As the load began, before any step, it was up to 178 ms. All nodes were on one machine with a small state, and each worker had one batch in flight, so this says little of a full fleet.
- In the whole-node simulation, 3 runs in 10 move nodes between two releases during the faults, and ask for the raise at any time. The first 359 such runs passed.
  Of 22 whose stories we read, 13 raised the version, and in 4 an outdated node stopped.
- The changelog's steps were followed on a secure cluster of 3835a9c with a storage set, a gateway and a group. It was killed under load with 530,174 events confirmed.
  Its six writers and its consumer, all on the released client, kept their leases. Reads, the group, and a feed from its old position each gave all 898,500 events once and in order.

## What remains

- A node that goes back between the leader's check and the commit stops at the raise. If a majority does, the cluster is down until they are upgraded again. No answer is wrong, and [no protocol can prevent it](bugs/going-back-during-upgrade-finish-stops-a-node.md).
- The leader knows only the gateways that are linked to it. One that is off or cut off stops when it comes back.
- Bytes that do not parse at all are still passed over, alike on every server. A new layout of a bundle or a tick must therefore raise its entry's version, and no test can enforce that.
- A storage node hears of the raise at the leader's next poll. A release that sends it a new format must first see the version in its report.
