# Model checking: storage sets

## Problem

With event bytes out of Raft, a number is given on the word of nodes that may since have lost their disks, left the set, or dropped
the bundle. The histories that break such a rule need a message to be late across two or three rare events, which a simulation seldom
draws. We wrote `models/storage.pml` and `models/move.pml` from the code, while it was being written.

## The abstraction

The log is the only authority, so an entry is one step. Whatever a node has once said can be applied at any later time, and more than
once. That covers late messages, changes of leader and resent heads with no message pool and no leader.

"No event is lost" would need a rule for how many disks may fail, and two failures in each history. We check something stronger that
needs one: **every numbered event is on a majority of the members, where a node that lost data counts until status calls it whole.**
So an operator who waits for a healthy status between failures never loses an event.

## What it found

The rules for receipts, windows, sealing and joint changes were safe as designed. Three things around them were not. We suspected
each while reading the code to model it, and Spin confirmed it.

1. **Deleting a set that no longer lists the node** (`DELETE_UNLISTED`). A change is called off and begun again. The node has deleted the
   bundle but is the same process, so its old receipt counts. Taking a new incarnation first does not help (`DELETE_ANEW`), since the
   news can arrive after the node is listed again. In the safe rule, being unlisted deletes nothing.
2. **Status called a wiped node whole too early** (`WHOLE_EARLY`). It allowed every node to lack the last second's verdicts, and one of those
   can rest on the receipt of the disk that was lost. In the safe rule, a node needs every verdict from before its incarnation was entered.
3. **A node that is listed again starts from incarnation 0** (`FORGET_UNLISTED`), so the compare-and-swap would accept a report from its first
   listing. In the safe rule, only a report asked for after the listing counts.

| Bounds | Chosen rule | Rejected within the same bounds |
| --- | --- | --- |
| Two verdicts for a bundle, two cuts, two restarts | safe, 616,000 states | any incarnation's receipt; any incarnation's report of a run; no compare-and-swap; a bundle of any age; dropping once the bundle's own window is sealed; sealing on one run; finding 2 |
| Two changes of members, one cut, one restart | safe, 435,000 states | receipts, or runs, from the present members alone; ending a change without copying; findings 1 and 3 |
| Two cuts and one restart, with one change or two | safe, 867,000 and 3.1 million states | |
| A slot that moves any number of times in seven entries | safe, 140,000 states | counting an append in the former set; no barrier in the feed; reading only the present set; a read, or a page, from a node that is not complete |

## Wrong guesses

Two rules that we planted came out safe. A node may drop a sealed bundle before it has the runs itself, since a majority has them.
And a report of being complete may come from an earlier incarnation, since that node counts as failed until it is whole again. The code
keeps both conditions: the first lets a node go on answering reads, and the second makes a change end with working copies.

With a change, two cuts and a restart, the first model did not end within a minute. Clearing what can never count again, such as a
dead incarnation's receipts, took another search from 3.4 million states to 435,000.

## What is not covered

- Sets of five, and a change that replaces more than one node.
- Bundles that ride with their heads, whose bytes Raft keeps until they are sealed.
- Runs with wrong contents, merging, the archive and erasure. The model also assumes that a node reports only what it has synced.

## Kept verdicts

`models/kept.pml` has [the rule](bugs/outage-that-is-over-keeps-the-next-window-from-being-saved.md) by which a node keeps the bundles of
sealed windows, and the state their verdicts. It is safe with three windows, in 3.8 million states, and seven weaker rules are not. Four windows
took over 9 GB, and that search was not finished.
