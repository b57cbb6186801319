# Java and TypeScript held on after a suspend with a clock step

## Found by

An independent test of suspected bugs.

## How it showed

A machine slept for two lease times, and its wall clock was set back as it woke. Both clients said that they held shards which
another worker had.

## Cause

They cannot read the boot clock, so they took a forward jump of the wall clock for the length of a sleep, and ignored a backward
one.

## Fix

A forward jump can be shorter than the sleep too. So any jump of over 100 ms now suspends the leases until the next renewal, which
is sent at once. A step that cancels the sleep to within 100 ms looks like a clock that stood still, which no client can notice.

## Test

`ClockTest` in clients/java and term.test.ts in clients/typescript. Their cases that allowed a lease to outlast a jump were made
stricter.
