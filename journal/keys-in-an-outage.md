# Keys that a server cannot check, and keys of another cluster

## A server with no majority

A server that was removed while it was down has exactly the disk and the inputs of a member whose peers are down. So has a member on an old disk with no witness. `key revoke` cannot
wait for the first, and the second has forgotten. Whatever such a server gives to a good key, it gives to a revoked one. We had concluded that nothing could be done, but that only
follows if every key must get everything in an outage.

| Option | Verdict |
| --- | --- |
| `key revoke` also waits for removed servers | Most are removed because they are gone for good, so it would never succeed again |
| A server trusts keys for some time after it last heard a leader, and a revoke waits that out | A time that is useful in an outage is hours, and so would each revoke after a removal be. It would also rest on a clock |
| Only a server that has heard a leader since its start trusts keys | Leaves the one that is removed while it is cut off, and fails the last server that comes back, which may be the only way to the data |
| A right on the key, given at `key create` | Needs version 5, so until `upgrade finish` nobody could have it, and existing keys would have to be replaced. It cannot be given during the outage |
| **The servers' config names the keys** | No format changes, and existing keys can be named. Whoever can restart a server can add one during an outage, and could read its disk anyway |

With no majority, any known key got the status and the metrics [until 0.7.0](bugs/removed-server-shows-its-status-to-a-revoked-key.md), since alerts need them most then. Stale reads, profiles and a vouch take a read barrier, unless the key is an outage key. The stale reads of other keys thereby also see every trim.

The oldest admin key may vouch by default. The operator needs some key for a vouch, and `init` puts this one beside `ca.key`, whose holder controls the cluster anyway. "Key 1" was the first
idea, and is wrong after a restore or once that key has been replaced. So the old hole is left for exactly the keys that an operator has named, and that one, unless `outage_keys` is `none`.

A second reader found that only the vouch is strictly needed, so we took the rest away. That broke three scripts which read stale in an outage with the key from `init`, as the
released manual allows. So stale reads came back in 0.5.0, and profiles did not. That was a mistake: it kept
[a hole](bugs/removed-server-serves-a-revoked-admin-key.md) open for the sake of scripts, which could have named their key. Stale reads now need a named key.

The price is that a stale read with any other key now waits out an outage until its key is named. That and "a revoke takes effect at once" cannot both hold for one key, by the first paragraph.

## A key at a cluster that has none

Such a cluster took any secret for "anyone", so a worker whose address had passed to a `dev` cluster wrote there with no error. The door now refuses any secret, which covers every client and
every existing key, and needs no help from the servers.

A new secret also ends with its cluster's id, which the three clients expect unless they are given another. That protects them from doors of earlier releases, settles which of two clusters is meant,
and makes a stranger `WRONG_CLUSTER`, which a client passes over, and not `UNAUTHENTICATED`, which it takes as final. The hash covers the whole secret, so earlier releases accept the new keys.

A key that a restore keeps is valid in two clusters, one of which may be a rehearsal. Its clients must now name the new id. We did not make the door demand that too, since Prometheus and the status page
send no id, and can do no harm.

## A key's prefix and consumer groups

The manual of b4c77bc said both that a key reaches only the names under its prefix, and that a write key for `billing/` reads the streams of the group `billing`, such as `scans/1`. We had then added an exception
to the first sentence. No system can keep both, since they give opposite answers to that one request.

Keeping the first would mean that a consumer's key covers its group and its streams. A key has one prefix and one role, and a consumer must write its positions. So every consumer would get the right to append to
all that it reads, and every existing one would stop. That gives away more than it protects. We keep the second, and the manual now states it as the rule that it is: a group is a grant of its streams, which only an admin who
reaches those streams can make, and which lends nothing if it was given no prefix.
