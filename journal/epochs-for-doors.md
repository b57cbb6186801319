# Epochs for doors

## The problem

A door followed the leader of the highest term. A recovery can go on from a lower one, so the door also guessed at a rollback: it
counted the servers that had reported an earlier term since it heard of the present one. That could not tell a woken leader of a lost
history from the true one. A gateway also knew best that the servers had gone back, and did nothing with that.

## Which leader

A [topology](../proto/driftproof/internal/protocol.proto) now has the sender's [epochs](epochs.md).

| The leader's epoch | The door |
| --- | --- |
| Is the door's, or comes from it with no recovery between | Compares terms |
| Comes from the door's through a recovery | Follows it, whatever the term |
| Is any other | Asks it to pass a read barrier in that epoch, and follows it only then |

The last row covers two recoveries from the same disks, which no order can decide. It costs up to one beat of 100 ms, and only there.
The layout, the claims and the secret of new passes now come only from the leader that this rule picks. The bundler had its own
copy of the term, and the claims had none.

## What a door forgets

The plan was to drop every connection and all entries in flight. Neither is done.

- A recovery ends every session and outdates every stamp, so nothing in flight can count. It is sent to the new leader, and refused there.
- Dropping connections would make 40,000 workers shake hands at once. A connection keeps only its key's id, and the key's binding
  keeps that from passing for a later key. Bindings were to go, but they also tie an append to its key, and they are in the stored log.

So the door forgets its cache of keys, tells its clients that their sessions have ended, and closes the queues of sets that the recovery
has lost, whose bundles would otherwise wait for ever. Stale reads avoid a server that has yet to join the recovery.

## A gateway as a witness

| Option | Against |
| --- | --- |
| The leader tells its index with each probe's answer | It misses the last 100 ms, which is all that a quick test loses |
| A gateway has each new leader confirm its mark before it sends anything | A read barrier in every failover. Under overload, renewals would wait for a query |
| **The mark goes ahead of each result, and the gateway shows it in the hello of each link** | One small frame for each batch of results to a gateway |

The hello is enough, since a server whose disk goes back must be dialled again. The server judges the mark once it leads and has
applied its own first entry, which is before any result. If its log lacks the mark, it hangs up and halts the cluster. So the gateway
has no logic of its own for this, and a failover has no further step. A server's own door is not told, since it ends with its server.

Other doors may have appends confirmed between the election and the halt, which takes two round trips once the gateway has dialled.
The cost of the frames has not been measured by itself.

## A second founding

A cluster that is founded again under its old id draws another first epoch. Doors tell clients the first epoch, and refuse one
that names another. A chain that begins with a recovery refuses nobody, since the vouched disks may date from before the first epoch.
A door that has yet to hear a leader lets the client in, and hangs up before it follows a leader of another founding.
