# During the upgrade, a corrected step left the nodes of 0.7.0 cut off

## Found by

An independent test of the unreleased change that [follows corrected clocks](../certificate-expiry.md#following-corrected-clocks).

## How it showed

New servers' clocks stepped three years ahead for 75 s. After the correction, a storage set of 0.7.0 stayed down.

## Cause

The new servers told the step, and a node of 0.7.0 never takes a time back. The change had no guard by version, since no message had changed its form.

## Fix

A server tells steps forward only from version 8 on.

## Cost

Until `upgrade finish`, servers whose clocks were corrected forward still go by the time at which they started.

## Test

`TestAStepOfTheClockIsToldOnlyOnceEveryNodeCanTakeItBack` in `internal/net/transport`.
