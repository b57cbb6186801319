# A producer of 0.7.0 stopped if it changed its door during a look-up

## Found by

CI, in which `TestAnEarlierCommandWithAnIDOfItsOwnOutlastsFailovers` failed once. It was a known issue, which we had taken for rare. No release had it.

## How it showed

At version 8, the command of 0.7.0 with an id of its own stopped in a failover, and said that the inbox may have lost events. None was lost. On two busy cores the test failed in 2 of 11 runs.
Such a client could not replay under a used id of its own either.

## Cause

After a failover, a producer asks which of its events are stored. A door could not tell 0.7.0 from 0.6.0, so it answered plainly only if that connection had carried the producer's publishes, and otherwise doubted the earlier events.
A log of the look-ups showed the client asking at the door that had its publishes, and 6 ms later again at another, which had none.

## Fix

The door [tells the two releases apart](../uncompared-repeats.md#telling-070-from-060), and gives 0.7.0 and 0.7.1 the plain answer on any connection. Earlier clients get a refusal, and the doubted answer is gone.

## Cost

A client of 0.7.0 or 0.7.1 connects again once in its life, or twice if it has a standby, when it first asks about a used id that it has not just published under. A replay of 30 lines with the command took 0.18 to 0.23 s, against 0.12 to 0.20 s under a new id, on two busy cores.

## Test

`TestTheLastReleasesCommandReplaysThroughRestartsOfItsDoor` in internal/testing/operations makes such look-ups in every run, and fails without the fix.
