# A silent gateway was left late after a slow answer

## Found by

A test of the times that the manual gives for a change of door.

## How it showed

After one answer of 0.3 s, a Go client waited 1.5 s for a paused gateway.

## Cause

The time for a probe grew with the delay of all answers, even if probes had shown that delay to lie behind the door.

## Fix

The client keeps a second estimate, in which an answer counts only for the trip of a probe that was answered meanwhile. That one times the door's silence, and the wait is now 0.36 s.

Clients of a door with over 500 keep the old patience, and that stays a known issue. A crowd can make a prompt door slow at any moment, and [its moves then add to the load](../draining-a-backlog.md). We later tried the new rule on a crowd whose door had not said that it was full. The simulated overloads hardly changed, but the trial's wait fell only from 2.3 to 1.6 s, against a target of 1. We left it out. The rest is probably the allowance, which the slow answer's own probes have spent.

## Cost

A client of a small door sends more probes while the service is slow.

## Test

`TestAnAnswerThatWasSlowBehindThePromptDoorBuysThatNoPatience` in internal/client/holder.
