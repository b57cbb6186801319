# A server founded with other members split the cluster

## Found by

An independent test of the operator's commands, on real processes.

## How it showed

`found` ran on server 1 with a list of three servers, and on the others with all five. The status was healthy. When server 1 led and a partition left it with only server 2, both sides
confirmed an event with the same number.

## Cause

Each founder writes its own first snapshot, with the members, the drift bound and the first key from its own flags. All have the same index and term, which Raft takes to mean the same content. Nothing compared them.

## Fix

A server shows its peers the voters that its latest membership entry set, its drift bound, and a digest of its keys as of the last entry that it applied. It does so at the start of each connection, and once a second.
It ignores every message of consensus from a server that differs, logs an error, and names that server, the difference and the remedy in the status. A founder must hear from every other before it votes, so
founders that differ never elect a leader.

A hash of the first snapshot, kept in the folder, was the first idea. Running clusters have none, and they are the ones that may have diverged already. Comparing the present state finds those too, and needs no new file.
Keys change, so they are compared only as of an entry that both servers have applied. The members' addresses are left out, since they decide no majority, and the handshake catches a wrong one.

A server that is founded with only itself is a whole cluster, and leads before it has met anyone. The others then ignore it and elect no leader, and every server's status says why.

## Cost

One small message a second between each pair of servers. It uses fields of the hello that earlier releases ignore, so it needs no new cluster version.

A running cluster whose founders differed loses the odd servers as they and their peers are upgraded, and stops if no majority agrees. A server that is founded again with another key, in a cluster whose state has moved on, can follow for about
a second after it has caught up.

## Test

`TestFoundersThatDifferElectNoLeader` and `TestARunningClusterNamesAnOddFounderAndGoesOnWithoutIt` in `server`, each for members, the drift bound and the key. The planted bug is `founders-not-compared`.
