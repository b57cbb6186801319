# Whom a client trusts

A client took whatever answered at an address for its cluster. Trials of the first release showed five results of that, all
measured on real processes on one machine:

| Trial | Before | After |
| --- | --- | --- |
| 60 `append` commands, with one of three addresses leading to another cluster | 16 stored in the other cluster | 0 |
| All servers killed under a running `append`, and another cluster started at one address | It stopped for good | It warns, and goes on with no gap when two servers return |
| A key, no CA, and a listener at a non-loopback address in a private network namespace | The listener read the key | No connection is made |
| A running `append` whose CA file no longer fits, and is then put right | It never read the file again, and had no way to report a failed check | One warning, and it goes on |
| The README's `dev &`, `append` and `read`, pasted together | 0 of 20 | 20 of 20 |

## When a running client gives up

A search ended when every address had failed and any one had said "wrong cluster". So a stranger spoke for doors that were only down.

| Option | Verdict |
| --- | --- |
| Never give up | Safe, but the workers of a restored cluster would wait for ever, and they are promised `ErrWrongCluster` |
| Give up when every address is a stranger | One dead gateway or stale address keeps the client waiting for ever |
| The restored cluster names its ancestor | Exact, but it needs a new stored field, and a trial restore at a reused address would stop live workers |
| **Give up when most of the servers' doors are strangers for 5 s, and no door lets the client in** | Chosen. The old cluster then has no majority where it was last known to be |

The 5 s are for a load balancer, which is one address with perhaps one stranger behind it: they cover about eight tries.
A refusal for the protocol version counts as a stranger's, since it comes before the door has looked at the id. A refused key still ends
the search after one round, since a door checks the id first, and so it is the cluster's own word.

A cluster that is restored at a minority of the old addresses does not stop the old clients. Their leases stay suspended, and they log the refusal each minute.
That cannot be helped. A client sees just the same if its cluster is down and a trial restore has one of its addresses, and an outage must only suspend its leases.
Whether the old cluster will return is known only to the operator.

## Which cluster a new client means

Only an id settles this, so `admin.env` and `dev` now give one, and HTTP and gRPC take it in a header. The variable is not the nodes'
`DRIFTPROOF_CLUSTER`: that overrides a config file, so a shell with an old `admin.env` could not have started a restored server.

Without an id, asking every address would triple a fleet's handshakes, and every command would wait for a paused door. But a door's welcome
already lists its cluster's doors. If it lists most of the given addresses, that settles it at no cost. A stranger that lists them without
running there has no majority of its own, unless its other servers are elsewhere. Otherwise the remaining addresses get 2 s, and a cluster
with most of the addresses wins. A dispute with no majority is refused.

The hard case is a lone answer from a server that lists a minority of the addresses. It is either a stranger during an outage, or the right
cluster after most of its servers have moved, and nothing on the wire tells them apart. Without TLS we refuse, since a write to the wrong
cluster cannot be undone and the refusal names its cure. With TLS the CA has vouched for the door. We accept a lone answer that has
half of the addresses, or comes from a gateway or under another name: refusing those would let one dead node stop every new client.
In those cases, and with a single address, only the id protects.

Remembering the id on disk, as SSH does, was rejected: containers have nowhere to keep it, and every new `dev` folder would trip it.

## Keys in clear

Every connection that carries a key, a backup's too, is opened in one place, so discovered doors are covered. A numeric address is judged
before it is dialled, and a name by the address that answered, so DNS cannot change between check and use. With the caller's own dialer
that address may be a proxy's, so the name must itself be loopback. The opt-in is not `DRIFTPROOF_INSECURE`, because a client's
environment would then also open up any node started from it.

`Config{}` read the key's variable but not the CA's, which made the leak the default. It now reads all that the commands do. A test cluster
must not pick up a production CA from the shell, hence `IgnoreEnv`, which `driftprooftest` sets.

## Certificates

The CA file is read at each new connection and parsed only when it has changed, which needs no watcher. A file that is missing or holds no
certificate leaves the last good one in use. A failed check does not stop the client, since a new file cures it.
It is logged once a minute for each door, and added as text to the errors of waits. Those errors do not match `ErrWrongCluster`, which callers take as final.

## A command right after `dev &`

Adding `status --wait` to the README would have fixed only the README. Commands now try again, for up to 10 s, while every address is on
loopback and refuses connections or is not ready. The cost is that a command with no cluster fails after 10 s, with a note after 1 s.
`status` and `Dial` still answer at once, since monitors and programs have their own loops.
