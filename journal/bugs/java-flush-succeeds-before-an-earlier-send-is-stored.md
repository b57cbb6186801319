# Java's flush succeeded before an earlier send was stored

## Found by

An independent test of suspected bugs.

## How it showed

A flush returned while another thread's `send` was still waiting for room. Go and Python cover such a call.

## Cause

It waited only for appends that had a number.

## Fix

A flush of a lease or a producer takes its place in the line of waiting calls. So does that of Go's producer.

## Test

`AFlushCoversASendThatWaits` and `WaitingPublishesKeepTheirOrder` in clients/conformance, for all four clients.
