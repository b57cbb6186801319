# Holding an API key in check

## The problem

In a trial of 038032ff, a tenant that wrote 300 MiB in 1.7 s raised another's p99 from 4 ms to 110 ms, and no metric named it. One client made 103,000 streams a second, which
would use up the cluster's 67 million in 11 minutes, for good. Only 65,536 keys could ever be made, and no server logged who had created a key, changed a pool or trimmed a stream.

## Bytes a second

| Where | For | Against |
| --- | --- | --- |
| In apply | One exact limit for the cluster | The bytes have already taken the network and the disks, which is the harm. Every append would pay for a lookup of its key |
| At the doors, with shares that the leader hands out | Nearly exact | A second control loop, and a burst that moves to another door waits for its share |
| **At each door by itself** | No message but the limit | A key can get its limit once for each door. Kafka's quotas are for each broker in the same way |

A door could also stop reading from the connection, but renewals come the same way. So the limit uses the two things that the bundler already has. The key's senders get a credit of
10 ms of its rate, which keeps their backlog with them. Credit alone bounds no rate, since a sender may always send one batch, so they are also turned back while the key is over 250 ms ahead.
A batch is taken whole on debt, or one that is larger than the allowance could never pass. An idle key saves nothing up, since the burst would be the harm again.

The meter is found by the key's binding, which comes with every append, also in a datagram to a door that has never seen the key. The leader's topology has the limits, so a change holds at once on open
connections. An append of a key with no limit pays one atomic addition.

`bench/inbox -ways append,beside` has a tenant flood beside other workers. With a limit of 10 MB/s it stored 6 to 9 MB/s of payloads, and with none 129. On 32 cores the others, at 500,000 events/s, had a p99 of
14.1, 18.8 and 14.1 ms beside it, and 12.8, 13.9 and 13.2 alone. That is 1.07 to 1.35 times, and the host stole 8 s of CPU in the worst run. A tenant with no limit was not timed there. In all three clients, a lease of 2 s outlived appends that the limit held back for 3 to 5 s each.

## New streams

A rate would only put off the day: streams are never deleted. So the limit is a total, which apply counts. The default of 10 million is twice the 5 million shards that Harborline expects. With the longest
names it takes 2.6 GB of the 4 GiB that names may have. A quarter of all streams was the first choice, but that many long names fill the whole table.

The shards of pools are not counted, since only an admin can create them, and they can be given back. Only an admin with no prefix can set limits, and a tenant's admin passes its own on to
the keys that it creates. It can still make many keys. Sharing one allowance among them would need a tree of keys, so the manual says that admin keys are trusted.

## Revoked keys

A revoked key kept its place for good, and its id was its index. Now 65,536 may be valid, and the table holds twice that many. Past that, the revoked key with the lowest id goes, and ids are found by
bisection. Ids are still never used again. A door no longer turns a forgotten key's open connection away by itself, but apply refuses all that it sends.

## The log of commands

Every server logs a command as it applies it. Logging only at the leader would lose the line if that dies between the commit and the apply. The price is that a restart logs the commands since the last
snapshot again, so each line has its log index. A key's hash is left out, since it is what binds appends to the key. So is the address of a refused archive, which may hold a password.
