# When a certificate has expired

## The problem

Each node moved the time of its check into the span of its own certificate, so that [no clock could cut it off](node-connections.md#a-wrong-wall-clock). A cluster that was never renewed therefore
[trusted its expired certificates for ever](bugs/nodes-accept-expired-certificates.md). We had argued that a node cannot tell expiry from a clock that is ahead. That is true of one node, and of a majority whose clocks are wrong together.
But it only shows that something must be given up, and clients refuse such a cluster anyway.

## The options

| Option | One wrong clock | A majority of wrong clocks | Expired certificates |
| --- | --- | --- | --- |
| As before | Harmless | Harmless | Accepted while the node's own has expired too |
| Each node goes by its own clock | Cuts that node off | Stops the cluster | Refused |
| **A node goes past the end of its own certificate only by the time that most voters have reached** | Harmless | Stops the cluster | Refused |

The servers already told every node their times, for nodes whose clocks are behind. They now tell them as they are. A step of a running server's clock still counts for nothing, so
a wrong majority takes a bad time source and a restart of most servers.

Servers that all start with expired certificates work for a second or two, until they have heard each other. A node closes its connections one second after it has heard the time. If it did so at once, it could take its own clock's word from
a second server, which would go on with a third whose clock is behind.

## The saved time, and the way out

A node that has refused must not accept again after a restart with an earlier clock, so servers and storage nodes save the agreed time. A gateway has no disk, and keeps it until it stops. A server tells only its own clock, and never the saved time, so one disk cannot move the others.

A time that never goes back makes a mistake lasting: if most servers once boot three years ahead, no certificate that is issued today is valid. We considered three ways out.

| Way out | Verdict |
| --- | --- |
| Take an earlier time if most servers tell it | That is the attack, and the servers cannot connect to tell it |
| A command or a flag that clears the time | The cluster is down, so it must be run on each machine, and it may be left in a unit file |
| **The time belongs to the node's certificate** | `cert renew` needs no cluster, and is already the cure for a true expiry. The operator need not know which of the two has happened |

After a renewal the node's time is at least the new certificate's start, which is a day before its issue, until it next hears a majority. The file has a hash of the time and the certificate, so damage cannot move the time ahead.

That way out was shut at first if someone had renewed while the clocks were still wrong. A node judged new files at the agreed time, at which the certificate from the future was valid and the right one had expired, so it kept the
former until a restart. It now also takes a certificate that is valid by its own clock while the old one is not.

## Following corrected clocks

Two of the choices above did not last. A step forward that is never believed [left corrected servers accepting an expired certificate](bugs/servers-whose-clocks-were-corrected-accept-an-expired-certificate.md), and a time that never goes back
let a wrong clock do harm after it had been put right. The two had to change together, since believing steps would otherwise have made a lasting stop easier to reach.

- **A step counts once it has lasted a minute.** Believing it at once is simpler, but a time daemon's brief mistake on most servers would then cut every connection.
- **The agreed time goes back if most clocks are behind it.** Our first plan took the median of those that answer. With one server down, one clock that is behind would then have undone an expiry. So a silent server counts toward neither direction.
- **A time that has cut a node off holds only as far as the node's own clock bears it out.** Otherwise no correction could reach the node. Beneath that lies a floor, which is the agreed time up to the first end among the certificates of the servers and storage nodes that it was connected to, when it last heard every voter.
  So an expired gateway stays refused by a node that restarts with a slow clock, as before.

| Other floors | Why not |
| --- | --- |
| None | The saved time would protect no node whose clock is behind |
| The end of the node's own certificate | A node that was enrolled later would refuse the older servers for good. It serves only where the floor's file is missing, after the upgrade |
| One that follows the agreed time at twice the node's own rate | A new node would take a day to catch up with its certificate's start |
| A time that has been in force for a few seconds with the majority still heard | A restart within those seconds forgets an expiry |

What is given up is this: if the servers' own certificates have expired and most of their clocks are then put back, the cluster goes on. No node can tell that from the correction of clocks that were ahead.
Two tests in `internal/server/expiry_test.go` demanded that it stay stopped, and now demand that it go on. They still demand that a restart alone undoes nothing.

## The status

The leader must know when every node's certificate ends. A field in each kind of report would have changed three messages. It has the certificates of its connections, but those stayed open through a renewal, and would also have been closed
at the old end, all together and with nobody watching. So a node now connects again when its certificate changes, as a gateway already did when its holder changed. The 30 days count from the agreed time, so one wrong clock degrades nothing.

A fixed 30 days left a cluster with certificates of two weeks degraded for good, so that `status --wait` stopped every rolling restart. The time is now at most a quarter of each certificate's life. A third would meet issuers that renew with a third left.
The leader also went on naming a renewed node, for 18 s in one run and over 30 s in another, since an idle connection that the other end has closed stays listed until it is next used. It now goes by each node's newest connection.

## Tests

`internal/server/expiry_test.go`, in which three tests failed without this, and `TestASavedTimeCountsOnlyWholeAndUnderItsCertificate`.
