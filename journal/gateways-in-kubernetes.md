# Gateways in Kubernetes, and draining one

## The manifest

| Option | Verdict |
| --- | --- |
| A Deployment behind one Service | Its pods share a certificate, so none can be revoked alone. Clients see one address, so they keep no standby, know no zones, and cannot be sent away |
| **A StatefulSet with a name for each pod** | Chosen. It is the storage set's pattern, and `roll.sh` serves it unchanged |

## Draining

The manual said that clients leave a door gradually when it shuts down. No code did that: a gateway closed all its connections at once.

| Option | Verdict |
| --- | --- |
| A `preStop` pause | It helps only where a Service picks the pod. Our clients stay connected |
| A flag for the time | Each operator would have to work out what the door knows, which is how many clients it has |
| **Tell them what a slow door tells them** | Chosen. All four clients already obey that, at 500 a second |

A gateway with at most 500 connections stops at once, since that is one second's worth. One that reaches no server does too, so a whole cluster still stops promptly.

With 4,000 Go workers on two gateways, each appending once a second, the stopping gateway took 1,911, 1,419, 892, 398, 23 and 0 appends in the first six seconds, and no append failed.
We expected it to end then. It waited out its 9 s, since its connections fell only from 2,022 to 801 and then rose. We suppose that they were standbys, for which the workers had no other gateway.
We did not measure the other gateway's waits against those of a stop without draining.

## The trial

The whole trial, on a host with a load of 40 to 60, failed before it reached the gateways. All eight pods became unready after `set add`, as [once before](deployment-trial.md#the-guest), and lookups took 1 to 2 s. We again suspect starvation, and again have not shown it.

We then ran a shortened copy, with three servers, no set, no roll of the servers, and an image that held only the program. Its first run showed that `enroll` takes one gateway at a time. In its second, three gateways became ready,
got 17 datagrams for 20 appends, and were rolled while `driftproof run` kept its lease. **The script has not passed in one piece with the gateways' steps.**
