# Late commands and half-replayed state

## Problem

A client sent a retention rule to a door that was cut off, moved to another door, set the rule there, and later removed it. When the first door came back it delivered its copy,
and 990 of 1,000 events were deleted: 5 times of 5 with the door cut off, and 4 of 6 with it paused. Sessions' requests had counters, but administrative commands were only
idempotent, which covers a repeat and not a repeat that comes after the next command. Going through them all gave the other members of the kind:

| Command | What a late or repeated copy did |
| --- | --- |
| Put a pool | Put back an old cap or delay, or answered "cannot shrink" to a command that had succeeded |
| Trim, revoke, revoke a key | Was refused for naming a number that did not exist yet, and then succeeded once it did |
| Create the first key | Was refused, since the cluster now needed a key. The secret was thrown away, and everyone was locked out |
| Revoke one's own key | Was reported as failed |
| Add, remove, transfer | Undid a later change of members |
| Vouch | Vouched for whatever disk the server had by then |
| The leader's own trims | Could follow the rule's removal in the log, since the check came before the proposal |

## Options

These were reasoned, and only the last was built.

| Option | Why not |
| --- | --- |
| A deadline in the command | It rests on clocks, and a copy within the deadline does the same harm |
| The door drops the commands of a closed connection | The copy may already be in a socket to the leader |
| An id for each command, remembered by the state | It stops repeats, but not a command that was given up and arrives for the first time after the next |
| Compare-and-set on a revision | Workers that all call `PutPool` at their start would refuse each other. A client that retries cannot tell its own first copy from another's change, and so applies it twice |
| Drop a command if its subject changed after the log index that its caller read | The abandoned copy can land between the removal's read and the removal, and then it is the removal that is dropped |
| The log index as a timestamp, and the highest wins | Two commands can read the same index |
| **A unique stamp from the log, and the highest wins for each subject** | Chosen |

A copy that loses to a later rule or pool is confirmed and changes nothing. That is linearizable: the winner's stamp was taken after the loser's, so within the loser's call, and the loser
counts as having come just before it. No caller sees a new error. Where that cannot be said, as for a pool that would have grown, the answer is `SUPERSEDED`, which
means "this copy did nothing", and a caller who is still waiting takes a new stamp.

It costs one more commit for each administrative command. The state remembers 16,384 subjects, and then forgets the older half and refuses stamps that old. Trims and revokes that succeed
are not remembered, or a consumer that trims a million streams would flush the table.

Member requests are carried out by consensus, not by the state machine. The leader now first commits a turn for the request, which checks its key and stamp at that index. A vouch is given when there is no
leader, so its stamp is a random number that the server picks when it starts.

## Callers who bring no stamp

HTTP callers and the released Go client bring none, so the door takes one. That alone fixes the cut but not the pause: the request lies unread in the socket, and gets a fresh stamp when the door wakes.
So after the stamp the door asks the kernel whether the other end has hung up, which it knows even while the request is unread, and looks whether an HTTP/2 stream was reset. A caller who is still there
has done nothing since. A short wait in place of asking the kernel would hang on a door whose clock stands still.

This cannot see a hang-up that a proxy or a broken network holds back, and it takes each copy for a new command. Only the caller can close that, with the `Driftproof-Stamp` header.

Release 3835a9c left it at that advice, and a copy that a proxy held back could still bring back a removed rule. Requiring the header everywhere would have broken every documented `curl` call.
Remembering each command's content cannot tell a late copy from an operator who wants the old rule again. So the door now marks the stamps that it took, and apply refuses a marked command only where a late copy
cannot be undone: the rule has been decided before, and the command would delete more. A first rule, a repeat, a longer limit and most removals still need no header.

That left a late copy free to put back a pool's state or cap, to drain a set again, or to repeat a seek to the present, which skips events. A door cannot tell such a copy from a new command with the same bytes, so one of the two must be refused.

| Option | Why not |
| --- | --- |
| Leave it | A pool that was resumed for a cutover stops again, and no answer says so |
| Refuse only the content that an earlier unstamped command had | One pause and one resume would work. But a command that was given up, and first arrives after the next, would still undo it |
| **Refuse an unstamped command that would override the last one about its subject** | Chosen |

Creating a pool, repeating that, growing it, adding a set while none is drained or removed, and the first pause, seek, skip or change of sets need no header. The rest costs a script one more call, and the refusal names it. The commands and the Go client have always sent stamps since 3835a9c.

## Half-replayed state

A restarted server can lead before it has replayed its log. Retention then swept by a rule that a later entry removed, and a member request was checked against a key that a later entry revoked.
The same had been fixed for stale reads alone (see [caught-up.md](caught-up.md)). The archive's ledger, the activity, digests and sessions' changes had the same hole.

All of them reach the state through `Replica.view`, so the gate is there: nothing until the commit index that the disk had is applied, and on a leader nothing until an entry of its own term is.
A read barrier in each query would have missed the upkeep, and would need a quorum for stale reads. The leader's trims also carry the version of the rules, and apply refuses them if it has changed.
What a leader decided in one term is submitted only in that term.

## Keys

An append carried the session's secret but not its key, so a key limited to `b/` could append to `a/1` with a leaked secret.

| Option | Cost |
| --- | --- |
| The door looks up each session's key | A query and a cache on the append path, and appends that wait for it overtake each other |
| The key's id in each head | A byte for each append in every log |
| **The door XORs the secret with 64 bits of the key's hash** | No byte, and one XOR. The state keeps the same value beside the secret |

With 2 million shards on a busy machine, apply took 167 to 175 ns an append before and 157 to 185 after, in three alternate runs of `BenchmarkFleet`.

The id would not do as the mask, since a client could undo it. The hash is never shown to clients. Old entries have the bare secret, which is why entries have version 2. That also stops a released
server at the first new entry, where it would otherwise ignore stamps and diverge in silence. The price is that this upgrade cannot be a rolling one.

A door remembers keys for 5 s, which was harmless only for requests that a server checks again. Metrics, profiles and backups now ask each time, and the status is refused if any server knows that the key was revoked.

`--prefix scans` also opened `scans-hr/`. Changing what a prefix means would have changed existing keys and the replay of old logs, and refusing it would have broken the documented command.
So `key create` adds the slash, which still reaches the pool `scans`, and says so. [prefixes.md](prefixes.md) replaces this.

## A rule that matches nothing

It cannot be refused, since a rule may rightly come before its streams. Finding a match for a prefix can take a scan of every name, which must not run in apply. So the client or the door asks afterward,
a page at a time, and warns. The commonest slip, a pool's name without `--prefix`, gets its own hint.

## What each late copy does

| Message | A late or repeated copy |
| --- | --- |
| Open | returns the same session while it lives. Afterward it opens a new, empty one. |
| Renew | extends nothing, and is confirmed only for the time that is left. |
| Acquire, release, join, leave | changes nothing: a session numbers these requests with one counter, and a release names its token. |
| Revoke | cannot end a later grant: it names its token. |
| Set or remove a retention rule, put a pool, or pause, resume or retire one | never undoes a command about the same rule or pool that began later. |
| Trim, revoke, revoke a key | changes nothing more, and if it was refused it stays refused. |
| Create a key | gives the same key, and does not revive a revoked one. |
| Add or remove a member, transfer leadership | does nothing once a later one of these has been taken up. |
| Vouch | is refused if the server has restarted since. |
| A renewal's confirmation | extends nothing until the worker has applied all the grants and revokes that came before it. So a worker that has not heard of a revoke stops in time. |

A repeated append from the Go client is recognised by its numbers alone. One that comes over HTTP or gRPC is also compared with the stored bytes and cursor.
It can no longer be compared once its trimmed bytes are reclaimed, or once it is in a run and its cursor is not the latest, and the answer is then `TRIMMED`.
Of a block's batches, only the latest can be compared. A save that a later save or append has overtaken changes nothing, and counts as stored.
