# Names, shared addresses, and connections that hang alone

Five trials of release 0.6.0 lost leases or stalled under ordinary conditions. They came to two rules, which the conformance suite now has.

| Trial | Before | After |
| --- | --- | --- |
| dnsmasq rotates a name's two gateways, and one is paused | Go lost its lease in 5 of 6 runs | One dial, and the lease is kept |
| The names' IPv6 addresses are dropped, and TCP is cut for 20 s | No datagram, and the lease was lost | 99 of 99 appends went as datagrams, and the longest wait was 0.2 s |
| Three gateways advertise their Service's address, and one loses its power | Java and TypeScript lost their leases, and Python waited 6 to 12 s | Waits of 0.9 to 1.5 s |
| TypeScript's connection for events goes to a machine that is off | Nothing in 60 s | 1.2 s |
| Python's connection for events falls silent, or carries 1 MB at 100 kbit/s | 65 s, and never | 10 s, and 81 s |

The figures after the change are of one run each.

## Every address of a name gets its turn

| Option | Verdict |
| --- | --- |
| Begin one position further on at each dial | The earlier rule. A name server that does the same cancels it |
| Sort the addresses first | A whole fleet would begin at the lowest, which undoes the name server's spreading |
| A random address | Several dials in a row may go to the hung one |
| **The address that has waited longest** | Chosen. The first dial follows the resolver, and no order of answers matters afterward |

The turns now cover both families. Java waited 1.5 s at a dead address before the next, which would have cost every other visit that much, so it now dials the next after 100 ms, as Go does.
Python left the choice to gRPC, which passes over a hung door, but never over one that answers and is of no use. It now gives gRPC the list.

No dial of UDP fails, so turns alone would send every other socket to a dead address. So an address that has answered keeps its turn, and the first socket goes where the connection went.
A socket for renewals lived for as long as it was used, answered or not. It is now replaced after a second of silence, which also gives it a new port, and so another door behind a balancer.
We first meant to replace it after each round of tries. But a client's sessions count their tries apart, so one session's late try would have replaced a socket that works.

A new Go client also failed after 10 s if a name's first address hung, and so did each restart of its program. It now races the name's other addresses.

**One stall remains.** Once its door is silent, the Go client asks only other doors for a path for appends, so with one address it asks none. A first draft of the rule met this, since its path had been closed for want of use.
Asking the same address again was not enough. We suppose that a path there counts as the door's own, so that what waits on the connection is not sent again. That is left for the rebuilding of failover, and is a known issue.

## One address may be many doors

The cluster lists each address once, so a client cannot see that gateways share one.

| Option | Verdict |
| --- | --- |
| The cluster says which are shared | A new field in three messages, which is wrong while only one of those gateways is up |
| Note that different doors have answered there | The first failure comes before the evidence |
| Take no gateway's address for one door's | Go would dial a hung gateway again in place of the next, in the rounds that an overload already strains |
| **Take it for one door's only if discovery has found other gateways** | Chosen. The mistake then costs nothing, since there are others to try |

In Go we first used the same test to dial again a door that has no leader. `TestAClientThatStaysCutOffMovesSoonAfterALongOutage` then failed, at up to 2.7 s against 2.45, since each round had a useless dial. That dial is now made only if there is no other address, as in the other clients.

With a balancer in each zone, a client still takes each address for one door. So a handshake for events is now raced at any address, after 4 s if it is taken for one node's. In Python the race costs a round trip before the first append.

## Each connection is judged by its own progress

Node emits nothing for a session that is destroyed while its connect is unanswered. The client now aborts the socket too.

Java and TypeScript end a connection that brings no byte for 10 s. gRPC for Python shows no bytes, and never starts the timer that heeds them.

| Option | Verdict |
| --- | --- |
| A shorter limit on a ping | [Tried before](bugs/python-read-never-ends-on-a-slow-link.md). It cuts slow links |
| A limit that doubles at each failure | An event that needs 80 s would be begun six times in vain, and come after 240 s |
| Ask the door on the other connection | A relay's buffer hides a download's progress from the door |
| Relay every byte through Python | It works on any system, and costs two more system calls for each message, each way |
| **Ask the kernel when data last came** | Chosen. It costs nothing until a call has waited for 10 s |

gRPC does not show its socket either. It copies `keepalive_timeout_ms` to the socket's `TCP_USER_TIMEOUT`, so each channel gets a value of its own, and is found by that and its port. If two channels
share a value, the worst result is that an idle connection is closed. A gRPC that stopped setting the option would fail the conformance rule.

This replaces Python's probe for [forgotten connections](bugs/python-waits-on-a-connection-that-its-door-has-forgotten.md), which are now noticed after 9 s and not 4.
**It works only on Linux.** Elsewhere gRPC's minute remains, for silent and slow connections alike.

## A door that is cut off and has only the events

Behind a balancer, the probe of the connection for events took any answer for a good one, also "I have no leader". When a gateway was revoked or cut off, 11 of 50 Java, Python and TypeScript workers behind a balancer of four therefore waited 10 s,
which is the door's own limit. Release 0.6.0 did the same. That probe is now repeated until the door has a leader, under the limit that a silent door already had, and the append takes 3 s.
