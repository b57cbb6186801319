# Repairing a log or a snapshot from a peer

## Problem

A damaged entry may be committed, and the damaged server's log may be the freshest that is left. So cutting the log at
the damage and catching up is not safe, and waiting for a leader may be waiting for ever. Protocol-Aware Recovery gives
the idea: keep each entry's identity apart from its data, and fetch the data from whoever has it.

## Choice

The log knows the term of every entry, damaged or not (`log-format.md`), and Raft sees only identities
(`consensus-core.md`). So Raft runs as usual, the server does not vote or count, and it asks the others in turn.

| The damage | What mends it |
| --- | --- |
| An entry that some server has | That entry, written again |
| An entry that the others have compacted | Their snapshot |
| An entry that the server's own snapshot covers | Compaction |
| An entry that the leader does not have | The leader's entries, as with any conflict |
| An entry that every other voter says it never had | It was not committed, and is dropped with all after it |
| The snapshot | Any server's snapshot that the log goes back to, even an older one |

We also considered a repair phase before Raft starts. It would have needed a second way to handle damage that is found
while running, and its own answers to the census.

## What failed

We first accepted only a snapshot at least as new as the damaged one. Servers take snapshots at different entries, and an
idle cluster takes none, so that could wait for ever. Now the log is kept back to the other members' snapshots, which costs
about one more snapshot's worth of log.

`TestRandomFaults` then ran 500 and 1,500 seeds. No seed broke safety. Five left a cluster of two voters waiting, for three
reasons. All five are now fixed seeds of that test.

1. The damaged server only hid an entry that nobody else had, expecting the others to elect a leader who would overwrite it.
   With two voters they cannot. It now drops the entry. That needs the word of every other voter, not of a majority: a
   leader that it cannot reach may still count its old acknowledgement.
2. The limit on the log's size let it be compacted past the only other snapshot. That bound is now absolute.
3. The only other copy was on a member that had just been removed. Former members are now asked too.

A review of the fixes for seeds 72326 and 80223 found two more ways to wait for ever. Each has a story that fails without its fix.

4. Dropping a tail that began just after the server's own snapshot emptied the log, past the bound of point 2. If that
   snapshot was later damaged, no other fitted. The log is now emptied only if it holds nothing before the tail.
5. The census copied only from the freshest log, and of equal ones from the lowest id. If that log began at a damaged
   snapshot, a server that was further behind waited for it, though a third had every entry. While a snapshot cannot be
   had, it now copies from any well server whose log is fresher than its own. It still trusts its disk only once it is as
   fresh as the freshest. Preferring well servers at all times was rejected: a log that is not the freshest may replace
   entries whose only other copy is damaged.

## Limits

If no reachable server has the entry or a fitting snapshot, the server waits and says so. A vouch does not help, since it
cannot make the data readable. A single server needs a backup.

The word "I never had it" counts for nothing from a server that has lost writes. If such servers make a majority with
the damaged one, the entry may have been committed. The status then names them, and a vouch for *them* lets the entry be
dropped (seed 9139 in `simulation.md`).
