# Founding once, and remembering the members

## The problem

Three trials on real processes confirmed a number twice, or on one disk of three:

- A server that was founded and started with only itself as a member confirmed appends alone.
- After all data folders were lost, `found` ran again with the old configs, and a client that expected the id got number 1 for a second event.
- A cluster had grown from one server to three. After a power cut the first booted on its disk of that time, and led alone, since its config still listed only itself.

We had called the first impossible to fix, and had answered the third by telling operators to keep `member` up to date. Both arguments assumed that
a server knows nothing but its flags, its data folder and its witness. That premise was ours to change.

## Who may found

| Option | Verdict |
| --- | --- |
| `init` writes one genesis file, the id is its digest, and `found` takes only that file | Breaks every script that founds from flags. The first key names the cluster, so the id cannot also be a digest of that key |
| The id commits to the drift bound and the key too | `found --config FILE --drift 0.5` on every server is a sound use, and would stop working |
| **The id commits to the founders' ids** | A list with other members is refused before a folder exists. Addresses are left out, so that a wrong one can be corrected |

A generated id has 12 random characters, 6 of a digest of the founders, and 6 of a checksum. Our first layout told such ids by a hyphen and their length, which a
name such as `harborlineevents-stagings` matches too. With the checksum, a chosen id passes for a generated one once in 2^30. A restore commits to no founders, so nobody can found its id.

An id that a user chose says nothing, and a lone founder of one has exactly the inputs of a cluster of one server until a message arrives. So it stops leading at that
message. We had rejected this because any wrongly founded server could then stop a sound cluster. The rule is only for a sole voter, the other server needs the same
id and, with TLS, a certificate, and the status says what to do. That is a better failure than a false belief in three copies.

The rule alone did not pass the trial. The lone server confirmed its first append, and the others were killed, before their second dial 100 ms later. It now listens
for 1 s at its first start. If the others start later than that, it still confirms appends until they do, and nothing can tell that from a cluster of one.

That left the mistake possible where it matters, on several machines. So `found` now refuses a lone founder of a chosen id unless its peer address is on loopback, where no other machine can be its peer.
The refusal prints a generated id, so a cluster of one costs a second try. We had rejected a refusal because test clusters rely on chosen ids, and had overlooked that those are on loopback.
We also considered having clients and gateways look for two clusters of one id among their addresses. But if the other founders are up, they have stopped the lone one already, and if they are down there is nothing to see.

We expected to delete `consensus/founders.go`, and kept it. Chosen ids, and the drift bound and key under any id, still need founders to be compared. A digest of the founding
in each hello would be less code, but would have to pass from server to server at each refill, and would miss the clusters that earlier releases founded wrongly.

## Founding again

| Option | Verdict |
| --- | --- |
| `found` deletes or rewrites its config | The config is read-only under Docker and Kubernetes, and the set-up folder has a copy |
| The id expires some days after `init` | It would catch new machines too, but makes founding depend on a wall clock, and breaks a kept set-up folder for tests weeks after it last worked |
| `found` leaves a mark outside the data folder | `found` often runs as another user or in another pod than the server. It would also refuse a second try at a founding that never formed a cluster |
| **The server writes a record once it is first sure, and checks it at each start** | `found` looks too, but only to say so early |

A repeated `found` exits 0 and leaves the folder empty, since its caller, often a script that runs at each boot, wants a server that works. A server that finds a record beside a folder
that was only founded has lost writes. That state existed already: a minority of such servers catches up, and a majority waits for an operator.

Unrelated test clusters share ids such as `test`, and run side by side under one user. So the record of a chosen id is also named by the data folder's path.

If every machine is new and the set-up folder is used again, nothing is left that knows of the first founding. The first leader then draws another epoch, which
peers, backups, positions and running clients notice. A new client cannot.

## The same record holds the members

It is written with the log's next write after a change takes effect, before that write is acknowledged. A recovery waits for those members as it does for the config's, so the
rule in `expected_servers.go` and its models are unchanged: the record only makes true what they assume of the config. A log that ends before the recorded change has also lost writes, which
covers a cluster that has shrunk, where there is nobody left to wait for.

It costs one small synced file at each start and each change of members. If it cannot be written, the server goes on and the status says so, because a full system disk must not stop a
cluster. If the default folder cannot be made, as under the earlier systemd unit, there is only a warning, since otherwise `status --wait` would fail in the middle of a rolling upgrade.

We did not put the commit index in the record. It would also reveal a rollback of all data disks, but only up to its last write, and at the price of steady writes to a second disk.

## What no system can keep

"An old image of a node's disk is safe to start on" holds again for the data disk, once the server has a folder for its record. With none there is a warning. We tried a degraded status from version 5 on, and took it back: `status --wait` then never ended in any script that starts its servers with no `HOME`. It cannot hold for images of whole machines, record included, of all the
servers that were members at one time. Those machines have exactly the state that a power cut at that time would have left, after which they must go on, and they know of nobody else to ask.
