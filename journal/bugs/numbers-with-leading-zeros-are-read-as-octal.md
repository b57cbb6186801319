# Numbers with leading zeros were read as octal

## Found by

An independent test of the manual, on real processes.

## How it showed

`read --from 0100` began at event 64, and `key revoke 010` revoked key 8 and left key 10 valid.

## Cause

The parser of the command line took an integer's base from its prefix.

## Fix

One mapper reads every kind of integer in base ten. A number such as `0x10`, which no page offered, is refused.

## Test

`TestNumbersWithLeadingZerosAreDecimal` in `cmd/driftproof`.
