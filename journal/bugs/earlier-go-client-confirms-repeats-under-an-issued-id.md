# A Go client of 0.6.0 confirmed other events under an issued id

## Found by

It was a known issue, which was left over from [the fix for ids of a program's own](earlier-go-client-confirms-repeats-that-it-has-not-compared.md).

## How it showed

The command of 0.6.0 was given an issued id that had 20 events, and other lines from number 17. It stored none of them, and succeeded. A client of 0.5.0 could do so under any id once it had changed its door.

## Cause

Those clients confirm repeats in their own process, from the answer to a look-up. A door let that answer pass for issued ids, since every producer of 0.7.0 has one by default, and it could not tell the releases apart.
For other ids it often only doubted the earlier events, and 0.5.0 knows no doubt.

## Fix

The door [now tells them apart](../uncompared-repeats.md#telling-070-from-060). From version 8 it refuses an earlier client the look-up of any used id, unless that client has just sent all the events that the inbox has.

## Cost

A client of 0.6.0 can no longer resume under any id. Its running producers stop if they change their door during a look-up, and its command fails, with all lines stored, if it changes its door after the last one. The refusal says to rebuild the program.
A door now writes an entry in a map for each publish of a client before 0.8.0 under an issued id too.

## Test

`TestAnEarlierCommandMayNotGoOnWithAUsedID` in internal/testing/operations, which fails without the fix.
