# Refusing the certificates of nodes that have left

A node's certificate lasts two years, and any node may read every event and speak for any key. Nothing checked that its holder still belonged to the cluster, so a
machine that had been removed and sold, or a retired gateway, kept all of that. We found this by reading the handshake.

## What to check

| Option | Verdict |
| --- | --- |
| Admit only the listed nodes | A node that has been away must admit a leader that it has never heard of, and a new node dials before it is listed |
| A revocation list beside `ca.pem` | Someone must make and copy it after each removal, which is the step that gets forgotten |
| A list of barred nodes in the replicated state | Needs version 5. A server with an empty disk has no state, and a rollback of the disks forgets it |
| **That list in the roster** | The roster already retires ids, rides on every message and every write to the log, and earlier releases pass on entries that they do not understand |

Each bar adds 13 to 30 bytes to every write to the log, so we bar a node when it leaves, and do not list those that have joined. There can be 512. Storage nodes have no roster, so the leader sends them the
list on a connection of its own, and they keep it in a file, since they serve reads while there is no leader.

## When

A removed server is still the source of its events until the others have copied them, so it is barred only once no set lists it either. The leader waits 3 s more, because that server's door may be carrying
the answer to `member remove`.

The state forgets a storage node once it has left its set. So before the leader logs a command that may take one out, it enters the node in the roster as one whose bar is lifted.
Any later leader bars such a node once nothing lists it.

A bar is not for good. A storage node can be put in a set again, as after `set cancel`, and a recovery can lose a removal. So the leader lifts the bar of a node that is listed, and each server admits those that it lists itself.

A removed server used to learn of its removal from the first member that it reached, and then judged no key. It is now refused before that, so it takes the refusal for the same news, until it restarts.

## Gateways

A gateway has no id, and is never removed, so it takes a command. A serial number would not do, since `cert renew` leaves the earlier certificate valid. Host names would not either, as all certificates name `localhost`. A renewal now
copies the first serial number into the subject, which also ties the certificates of earlier releases to their successors.

Only the accepting side checks. A node dials only those that its log or its config lists, and clients know of no bars, so a stolen key still calls for a new CA. Without TLS a caller can claim any id, and nobody is barred.

## Datagrams

At first a bar only made each server draw a new secret for passes. Doors kept the old ones, and gave a new pass to whoever used an old one, so a barred node lost nothing.

| Option | Verdict |
| --- | --- |
| Each server empties its list at a bar | Its peers, the doors and any server that was away hand the old secrets back |
| Secrets in the replicated state | They would be in every backup, and a door needs them when there is no leader |
| **Each secret names the bars that were in force** | The generation is a sum over the roster's bars, so servers agree on it with no message. Earlier releases take a secret as opaque bytes |

**The rest of this section is replaced by [spare passes](spare-passes.md).** A server keeps a secret of a lower generation [for two minutes](bugs/bar-and-restart-end-a-lease-kept-by-datagrams.md), and tells none of a higher one, since it may still admit the barred node. A door goes by the leader's generation.
It does not refuse old passes at once, which would let `member remove` cost the leases of workers that have no connection. They get the two minutes for which datagrams alone keep a session.
Those passes [open no path for appends](bugs/barred-nodes-datagram-keys-still-append.md), though.

## What a bar cannot do

We looked again at the three gaps that were left, and at first built none of these remedies. Doors [now tell clients the bars](bugs/client-trusts-a-revoked-certificate.md), and a new client asks first.

| Gap | Remedy | Why not |
| --- | --- | --- |
| A client trusts a revoked certificate | A list beside `ca.pem` | A new client sends its key to the first door that it dials, so the list must reach it beforehand. That is the same work as a new CA, which needs no code in any client |
| | Doors tell running clients the bars | It does nothing for a new client or for `curl`, and a thief who controls an address can keep a client from its doors |
| | A client proves its key without sending it | The HTTP API's bearer key would have to go, and a stolen door could still give false answers |
| A gateway that was retired stays trusted | Bar one that has been away for long | It cannot be told from one that is down or is kept as a spare, and the time would rest on a clock |
| Nodes accept an expired certificate if none was renewed, or if a clock is behind | Refuse a holder's earlier certificate once a later one has been seen | A machine that comes back from an old image, or a renewal that is undone, would be shut out. It does nothing where none was renewed |
| | Go by the log's time labels as well as the own clock | One leader whose clock is ahead would then split a cluster in the middle of a renewal |
