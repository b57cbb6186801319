# Epochs for readers, sessions and backups

[Epochs](epochs.md) name the log's histories. This entry is about all that is kept outside the nodes and refers to the log: a
reader's next number, a feed's position, a lease that is being settled, and a repository of backups.

## The problem

A reader of a stream brought only a number. In a trial, `read --follow` printed events 2 and 3, a vouch lost them, and three
new events took the numbers 2 to 4. The reader printed only the last, with no error. Feeds had the lineage, which forgets after
8,192 marks. `Settle` and backups compared indexes and tokens that a recovery uses again.

## What a reader brings

| Option | For | Against |
| --- | --- | --- |
| The token of its last event | Every event has one, so nothing new is sent | It is a second check, and is right only while no token is used again. The event may be trimmed |
| Only the epoch | It is short | After any recovery the server must find the stream's end at the fork, which a trim makes impossible |
| The index of each event | It is exact | About 4 bytes for each event, in a coding that is written by hand three times |
| **A mark for each page: the epoch, the index of its last event and the lineage there** | One comparison decides nearly all cases. It costs about 35 bytes a page | A reader that stopped inside a page may name a lost index though it had nothing lost |

The last drawback is met on the refusal's path. The server searches the stream for its first event after the fork. If the
reader's next number is no higher, the read goes on. Otherwise the error gives that number, as Kafka's reply to a request for an
epoch's last offset does. The mark has the index of the last event and not that of the state, so a reader of a quiet stream
is not refused because of other streams' entries.

The mark is text, so that it fits JSON, a flag and a column. It must be read back exactly, so one that was cut short is refused.
Marks are given at version 4 too, with the epoch 0, since a vouch there also begins an epoch.

A read that brings no mark is [taken to be of the earliest epoch](bugs/read-with-no-mark-skips-events-after-a-recovery.md).

In Python, `Event` is a named tuple, and a sixth field would break code that unpacks it. So reads yield a subclass.

**A wrong first guess** was that everything up to the fork is common to both histories. The vouched log may end with entries
that were never committed, and that a later leader of the lost history replaced. So an epoch also records the index that its
first leader knew to be committed. `LogView.Shares` goes by the fork only if the mark's lineage shows that no other leader came
between. The number in the error may therefore be lower than need be, but never higher.

## Positions

A position must fit a cursor of 128 bytes, and version 4 had exactly 128. The plan was to put the epoch in place of the
cluster's sum and the lineage. That would have lost a check, since only the lineage notices servers that all went back with
their witnesses, and only it sees the replaced entries above. Version 5 instead leaves out the high byte of five indexes and
three times. At 2^56 entries that is no limit.

A round of a feed aims at the end of the log, so a feed that is far behind names an index that it has not reached. Such a
position is cut at the fork and goes on, if no set has been read past it. A feed that had caught up after the fork is refused even
if no event of its prefix was lost, since the lost entries cannot be looked at.

A position that the state holds as a share's cursor needs no epoch: it came through this log. That lets a group go on after a
restore, which begins a new chain, and after a halt, whose fork is a guess that may lie before the cursor.

Early pages and the cache of a prefix's ranges used to expire at every change of leader, in case that was a vouch. Pages now
have a mark. The ranges belong to one state machine, which never goes back, so they need nothing.

## Settling

After a recovery, a lost lease's shard id may be another shard's. That was harmless only while the new tokens were higher than the
lost ones, which rests on the clock. The reply to an open now names its epoch, and `Settle` takes that with each lease. A token
above the floor of the first later recovery was lost, whatever it means now. The epoch is not in `Session`, since every renewal would
then carry 9 more bytes through the log.

A repeated append needs nothing. Its session has ended, so it is fenced.

One case stays open. If the servers go back unnoticed and grant again before a node halts them, one token has two holders in one epoch.

## The wait for sessions

A refusal that says "unavailable" makes a client doubt its door, and ask again within 0.4 s. For 40,000 workers that is 100,000
commands a second, for 11 s or more. This refusal therefore names its wait. Clients take it as a sign of health, ask again every 3 s,
and log the reason. They do not sleep for the whole wait, which can be an hour, since another vouch can shorten it. The command
line goes on past its timeout while the cluster keeps giving that answer.

Rule 13 of the HTTP API, which gives up a lease whose confirmed appends are gone, was to be deleted. It stays. A released server
still vouches without ending sessions, and servers that go back with their witnesses begin no epoch. Without the rule a client
would then send its append for ever. The conformance suite has that case.

## Backups

The client checks, with the state that comes at the head of the stream. So the request is unchanged, and a released server works too.

Digests seemed to make the check needless, since a run names its predecessor. They miss one case. A backup leaves out what is trimmed
as of its cut, and its runs keep their digests. So an unfinished backup can leave a run that ends before the fork and lacks events
that only a lost entry trimmed. With the check taken out, the next backup built on that run and reported success.

Unfinished runs have no manifest. The first version stored an empty object with the mark before each backup's runs. That put one
more upload into every backup of every cluster, and a test that damages the first upload noticed. The object is now written only
by a cluster that has had a recovery, and runs without one count as of the first epoch.

A server looks for a recovery once more before it ends the stream. It does not demand a majority for that, since a backup
that ends while the cluster is down is the one that is needed most.

The digests stay as a second check, which an accepted loss needs. So does the message about a trim that the log has lost. Without it,
such a backup failed after 16 tries with a message that named the wrong cause.
