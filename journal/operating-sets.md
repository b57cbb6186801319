# Operating storage sets

Sets existed only behind an internal request. These are the decisions made to put them in an operator's hands. Nothing here was timed.

## The leader checks a change before the log takes it

Adding a set moves up to half of all slots in one entry. With one mistyped address, or nodes that were not started, those shards would stop at once.

| Option | Why not, or why |
| --- | --- |
| Let the request go straight to the log | The state machine can dial nobody, and does not know of learners, whose ids must not be reused |
| Check in the command line | Go and HTTP callers would have no check, and the operator's machine may not reach the peer ports |
| Add the set with no slots, and move them once its nodes report | Safe, but a typo then leaves a set that has to be removed, and one more state to explain |
| **The leader asks each new node for a report, then commits** | One place for every caller, and a refusal changes nothing |

The request takes the same turn as a change of servers, so the two cannot give out one id at the same time.

Set commands first confirmed a late copy, as a retention rule does, on the grounds that a later command replaces it. That is false here: a replacement does not
undo a drain, so a drain that it overtook would have been confirmed and never done. A late copy is now refused, and its caller sends it again.

It also refuses a replacement or a removal whose copy would fill the receiving disks, since full servers stop every append.

`set resume` was added because a drain could not be undone: after `set drain 0`, the last storage set could never have been removed.

## Draining a dead set did not free its shards

The test with sets of five killed a whole set and drained it, and its shard stayed stuck for the test's 90 s. The door held the shard's bundle until a majority gave receipts,
and the client waited for the door. Now a door submits a drained set's bundles with whatever receipts they have. Apply turns them back, and the client sends them to the new set.
Having the door answer by itself would have saved one log entry, but added a second way for a bundle to end.

## A stopped set held up a client's other shards

After one slow answer, the Go client sends nothing more while an append is unanswered. An append that waited at the door for a dead set thus held up that client's appends to every set.
This was found by reading the client, and a test then showed it: an append to a well set had no answer in 90 s.
Answering Busy would not do, since a client takes that as meant for the whole connection, and shrinks what it sends to one append. So the leader tells the doors which sets have
stopped, and they turn those appends back with a status of their own. The released client treats a status that it does not know as a refusal of that lease alone, which is what is wanted.

## A stopped set means "down"

It was "degraded", with exit code 0. But the released documents say that a cluster takes appends unless it is down, and monitors rely on that. A drained set without a majority stops no append, and is "degraded".

## Metrics on a storage node

Metrics need a key, and a storage node has no keys. Serving them openly would have made it the one node that tells strangers the cluster's id and sizes, and would have ruled out profiles.
Copying the keys to it would have added a second way to check one. So it runs a door that takes no clients and only checks keys. The cost is a gateway's idle connections,
and that its metrics need a server to be up. Its probes do not. What concerns a whole set comes from the leader, which polls every node anyway.

## Verify compares copies, not sums

Each server added its share of the storage nodes to its own digest, so a bad storage node showed as "servers 1 and 2 differ". Each copy's digest now goes to the client, which names those that differ from the most common.

## A backup goes on from the last whole run

Runs are streamed, so a node that dies leaves half of one in the backup. Holding each run back until it is whole could take gigabytes of the server's memory or disk. Starting the set
again could double the file. Instead a void record cancels the half, and the next node starts at the last whole run's end. If it has merged that run with others, it cuts the merged run there.

## A size limit across sets

Each set counted alone, so a stream that had moved kept up to its limit in every set. Asking the sets newest first and passing on the remainder is not enough, since after a drain
a stream lies in set 0, then 1, then 0 again, and a merged run can hold both parts. Reading the events at the server would cost a call for each stream.
So each set tells the stretches of numbers that it holds of moved streams, with their sizes. The leader finds the stretch in which the limit falls, and asks that set once more, for all such
streams together, with the limit less the newer bytes elsewhere. A set that does not answer makes streams seem smaller, so nothing is deleted early. A cluster with one set pays nothing.

## Left as it is

- A restore puts every set's events on the new servers, which therefore need room for all of them.
- A removed set's events go to the servers, and not to another set.

What a client does with a stopped set's appends is in [stopped-sets-and-clients.md](stopped-sets-and-clients.md).
