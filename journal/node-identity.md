# Who is at the other end, and what a clone can do

## A message reached the wrong server

The accepting side checked who dialled. The dialling side checked only that some server of the cluster answered, and
`Core.Step` then wrote its own id into the message. With TLS on and sound disks, we restarted server 3 on the old address of
server 1 while server 2 still had the old DNS answer. Server 2's vote for 1 counted for 3, which led without a confirmed
append. A port forwarded from one server to another made `status` and `verify` count that one twice.

| Option | Verdict |
| --- | --- |
| Compare the certificate's id in the dialler | Does nothing without TLS |
| Put the receiver's id in each Raft message | Leaves snapshots, history and doors' links open |
| **The hello names its receiver, the answer names its sender, and `Dial` takes a member, not an address** | Covers every service, and a new caller cannot leave the check out |

We did all three. The id in each message costs one byte, and lets the pure core's tests show the rule. The hello now has a
protocol version. Released nodes name no receiver, so they are refused, with a message that says why.

## A clone could lose confirmed entries

We first took a clone for a nuisance. It is worse. Cut server X off, and start a second X where X's address now leads. It is
unsure, catches up, becomes sure, and commits with A. The first X never stopped, or has its witness, so it is sure too, and elects
B, who lacks those entries. `TestAServerAndItsCloneNeverMakeTwoMajorities` plays this with 3 and 5 servers, through a leader and
through the census, with and without restarts. Without the fix all 48 cases fail: 32 with two histories, 16 with two leaders in a term.

| Option | Verdict |
| --- | --- |
| Refuse a second process while the first answers at the member's address | Reports it, but the dangerous case is the one in which nobody hears both |
| Record the incarnation in the membership | Needs a leader, which the census does not have. Each reboot would be a change of members, one at a time |
| Keep a table in the log's state | A census would wait for the others' disks, which may be full. It changes a released format |
| **Keep a table beside the witness, and send it with every message** | Needs no leader and no disk. Whoever loses it is unsure, and learns it again before it counts |

An incarnation is the life of one witness. Both ways of becoming sure already involve enough others: a majority takes an entry
without the server, or every voter answers it. The table rides on those same messages, so the fix adds no round trip. A connection
sends the table only when it has changed, so the cost in a steady state is one byte and one comparison for each message.

We kept the first option too. A clone that nobody dials is harmless to safety, but its connections displaced the real server's,
and losing the leader's connection starts an election. A server also asks who answers at its own address when it starts, since a
cluster's only server has no peer to notice. The witness folder is locked and stamped with its inode and the machine's boot id,
because a copied witness would make two processes one incarnation.

## Wrong guesses

- **A replaced server stopped with an error.** The simulation, which has no clones, then stopped a sound server in 1 of its default
  seeds. All machines had rebooted, so nobody remembered the ranks used in that term, and a late message brought back a dead
  incarnation that outranked the live one. We made each new leader enter the members again in its own term, and ignored the tables
  of replaced senders. That still left 8 of 4,000 seeds, and the six that we traced had no leader between the reboots. So a replaced
  server now becomes unsure and goes on running. A false alarm costs it one catching up, and 20,000 seeds pass.
- **Naming the incarnation after the run that became sure.** A run on an empty disk, followed by the right disk, then looked like
  a clone. The witness already decides among the runs that share it.

## Reboots made the others forget

A table that lives only beside the witness left a hole, which we first found on paper. Two incarnations become sure by a census in
one term, and every other server reboots between them, so the older can outrank the newer. While designing a fix we found a second
hole that needs no wrong rank: the others reboot after the clone's census, and their own census hears only the original. Both
incarnations are then sure, and nobody knows that either replaced the other. `TestRebootsDoNotMakeTheOthersForgetAnIncarnation`
plays both, with 3 and 5 servers. Before the fix, 10 of its 16 cases had two leaders in a term.

| Option | Verdict |
| --- | --- |
| A census raises the term, and waits for the others to sync it | Orders two censuses in turn, but not two that overlap, and leaves the second hole. It also disturbs elections |
| Sync the table, but do not wait for that | Spin rejects it |
| Wait until every voter has synced it | Safe, but one full disk would keep the whole cluster down after a power cut |
| Decide in the round in which a majority reports the sync | Spin rejects it: a voter answers, reboots, and finishes its own census before the other has heard |
| **Wait until a majority has synced it, and then ask everyone once more** | Safe in `models/incarnation.pml`: 4.7 million states, with three voters, three serials and three reboots |

The table rides in the state that every write to the log carries, next to the memberships, which makes that field version 2. So the
way through a leader needed no change: whoever acknowledges the leader's entry has synced the table with it. The cost is about 17
bytes in each write for each server that the cluster has ever had, and for a census one more round and usually one pause of 50 ms.
The model leaves out terms, logs and leaders. We did not add it to `unsure.pml`, whose searches already take up to 16 million states.

## Ids

`enroll` took the highest id among the nodes' folders, so deleting a removed server's folder freed its id. It now records each name in
`issued/`, by creating a file exclusively, which also settles two commands that race. Asking the cluster would not help, as it does
not remember removed members.

## What is left

- A clone of a VM's memory has the same incarnation. That stays outside the fault model.
- A clone of a cluster's only server that cannot reach the original is a second cluster. Nothing tells it from a server that moved.
- A set-up folder from before `issued/` has no trace of a server whose folder was deleted, unless a remaining config file lists it.
  If that id is used again, the old machine is a replaced incarnation like any other.

## What an operator sees of two processes with one id

The table is for servers. Its first row holds for storage nodes too, and
only the process at a storage node's address ever counts as a copy of the set's events.

| The second process | What happens |
| --- | --- |
| finds the first at the member's address when it starts | It exits with an error |
| starts anyway, and the member's address leads to the first | The others refuse it, and `status` says "two processes run as server N", and from which host |
| is the one that the member's address leads to | It catches up and takes over. If the first comes back, that one is unsure, and says "another process has run as this server" |
