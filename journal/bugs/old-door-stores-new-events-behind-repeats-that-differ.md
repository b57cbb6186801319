# A door of 0.6.0 stored new events behind repeats that differ

## Found by

An independent trial of the cases that earlier notes had left unproved.

## How it showed

An id had 30 events. In mid-upgrade, a new Java producer opened at number 20 at a new gateway, and then had to move to one of 0.6.0. It published 20 to 35 in one call, with another
event as number 25. It got a conflict, yet 31 to 35 were stored. The Python and TypeScript clients did the same. The Go client compares repeats itself.

## Cause

The client sent repeats and new events in one call, and learned only from the answer that the door had not compared them.

## Fix

A producer that began among the stored numbers ends its call at the inbox's last one, and sends the rest only after the answer. When it gets there it asks for
the last number again, since another process may have come further meanwhile.

## Cost

Such a producer makes up to two more calls, once.

## Test

`NoUpgradeConfirmsARepeatThatIsNotCompared` in clients/conformance, which had left this case out. It also has a second process pass the first.
