# A very long retention was listed as negative or short

## Found by

An independent test of the HTTP interface and the connectors.

## How it showed

A rule with an age of over 292 years was listed as `-1ms` or `1m0s`. A Go program that put the listed rule back could have shortened it.

## Cause

Three places converted milliseconds to a duration, and overflowed.

## Fix

One method converts the age, and saturates. Such ages are still accepted, since the servers already treat them as for ever.

## Test

`TestAnAgeBeyondAnyDurationIsListedAsTheLongest` in `cmd/driftproof`.
