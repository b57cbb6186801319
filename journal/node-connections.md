# Connections between nodes, and their certificates

## One connection for each service

Votes and heartbeats must never queue behind bulk data, and one connection between machines carried 60 MB/s where the machine
could carry 240 MB/s. So `internal/transport` multiplexes nothing. It names the service in a handshake and hands over the socket.

A server's door talks to its own server on every append. That goes through a buffered pipe in memory, so the door has one code
path for every server. A 16 KiB round trip, `go test -bench . ./internal/transport`, one run on a shared machine:

| Loopback TCP | `net.Pipe` | Buffered pipe |
| --- | --- | --- |
| 24.9 µs | 3.7 µs | 2.4 µs |

`net.Pipe` is nearly as fast, but has no buffer: code that works over a socket can deadlock on it.

## Identity is in the certificate

The standard check proves a host name. We need to know "server 3 of this cluster, and not a gateway", also when hosts share a
machine or a CA serves several clusters. So the certificate carries that as a URI name, and the handshake's claim must match it.
The price is that a cluster restored under a new id needs new certificates.

## A wrong wall clock

With the standard check, a server whose wall clock is stepped past its peers' certificates works until its next reconnection,
and is then cut off. One bad time source could do that to all servers at once, in a product that claims to depend on no clock.

| Option | Wrong clock | Expired certificate |
| --- | --- | --- |
| The standard check | partitions the cluster | refused |
| Ignore the dates | harmless | accepted for ever |
| Wall time at start, plus the boot clock | harmless until a restart | refused |
| **Either of those two times, moved into the span of the node's own certificate** | harmless, unless the node starts ahead and its certificate outlasts a peer's | refused by a node with a right clock and a valid certificate |

The node's own certificate is the one signed statement about time that it has. What we give up: if every certificate expires, the
nodes go on trusting each other. Clients still refuse them, and the nodes warn for 30 days first. Clients keep the standard check,
since the `tls.Config` is the user's. `TestWrongWallClock` has the cases, and `TestSecuredCluster` restarts a real server 45 years
ahead and 45 behind, and makes it lead under load.

## Reloading by polling

Reading three small files each 2 s works the same under systemd, Docker and Kubernetes' swapped symlinks, needs no signal, and
copes with files that arrive one by one: a set that does not fit together is logged and ignored.

## A hole found while writing the docs

A node with TLS could listen anywhere, even if the cluster had been founded with no key, and then let everyone in. A door beyond
loopback now refuses all clients of a cluster with no keys, unless it was started with `--insecure`.
