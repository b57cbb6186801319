# Elections, handover and timers

## Problem

Appends may stop for 150 ms when the leader is killed and 500 ms when it falls silent, with no needless election
on a busy machine. On the same kind of machine etcd stopped for 1.1 to 1.8 s, and NATS JetStream for 4 to 7 s.
Shortening Raft's random timeouts alone would not do: they start only after silence, and two servers split
the vote more often the shorter they are. Raft with asynchronous storage also let a leader with a hung disk lead
for 50 election timeouts and more.

## Choices

- A closed connection from the leader starts an election at once, and 250 ms of silence does too.
- Voters take turns in order of id, 40 ms apart. If two overlap, the one with the staler log or the higher id
  gives way, for at most a second. Having the better one refuse instead could deadlock a partly connected cluster.
- A server with a fresher log than a candidate's does not wait for its turn.
- A pre-vote that comes just before its receiver notices the closed connection is kept and answered then.
- A real election gets 200 ms, doubled after each failure, so that slow disks and long links still elect. From the second on, up to half as much again is added at random.
- A leader whose write has taken 300 ms, or whose disk is full, hands over, but only to a healthy voter that has
  synced what it has not. When all disks are slow alike, nothing happens.
- Timers run on the sum of ticks, each capped at 20 ms. An idle server sleeps through up to five, so a pause counts for at most 70 ms. A paused or starved server does not blame the leader.
- A server whose clock stands still borrows time from its peers' timed messages. Without that, a frozen follower
  refuses every vote for a leader long dead. A frozen leader keeps committing, and hands over.
- After repeated needless elections the limits on silence double, up to 2 s: see [mayhem](mayhem.md).

## Measured

`TestFailoverGaps`, in made-up time with 1 ms for a hop and 1 to 2 ms for a sync. Each figure is the worst of three
seeds, from the fault until a new leader has committed. Each took exactly one election.

| The leader | 3 servers | 5 servers |
| --- | --- | --- |
| stops in good order | 11 ms | 11 ms |
| is killed | 10 ms | 10 ms |
| is cut off, mute or paused | 258 ms | 255 ms |
| has a hung disk | 310 ms | 309 ms |
| gets "no space" | 17 ms | 17 ms |
| has a frozen clock (commits go on meanwhile) | 150 ms | 154 ms |

With real processes on a shared machine, one run each: the longest gap between confirmed appends was 14 ms when the
leader was killed at 10,000 events/s. It was 309 ms over a pause, a hung disk and 40 ms of delay each way, at 3,000
events/s, with no election for the delay. After all three lost power, it was 415 ms more than the second that they were down.

## Bugs found

- `driftlab` on a busy machine showed leaders handing over for a "frozen" clock that was sound. Messages that had queued up
  were stepped with one reading of the clock, which looked like a clock standing still. Only readings from separate
  batches are compared now.
- A frozen leader took 278 ms to go instead of 150. Heartbeats carried its count of ticks, which had moved once more
  between its last heartbeat and the freeze. They now carry its count of timed heartbeats.
- The order of turns had no chance in it, and could tie for good. The last leader is left out of the order, so with two voters both can have the first turn,
  and after a second neither gives way. Once they had split a vote, both waited equally long and split the next. In the whole-node simulation (seed 40400284) that went on for
  17 terms and 75 s, until the run gave up. It takes timers within about one hop of each other, which is likelier on long links.
  Counting the last leader again after a failure would have left the tie of two unfit voters. So each later election adds a random wait, as in plain Raft.
  It is drawn once for each term: a draw at each tick of a slow sync would push every server to the top of the range. The first election is unchanged, and so is the table above.
- Two tests were wrong. One demanded that a follower hold an entry in the same millisecond in which it was proposed.
  One timed a full disk from when it filled, though the log's prepared files took writes for another 120 ms.

## The waits in full

The servers replace a leader that dies at once, and one that falls silent after 250 ms. They wait longer, up to 2 s, in two cases:

- After a recent stall, they wait three times the longest silence of the last 5 to 10 s.
- While replaced leaders keep coming back within 2 s, they double the wait and log a warning. Each 30 s of calm halves it again.

A leader that took over from a slow one and is slow too stays for ten minutes, since the load is then the likely cause.
