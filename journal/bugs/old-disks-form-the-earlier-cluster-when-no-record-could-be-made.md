# Servers ran without a record, and old disks formed the earlier cluster

## Found by

An independent test of the suspicions that the journal had recorded.

## How it showed

Three servers with no usable home folder were replaced. The old machines then booted from earlier images, and two clusters confirmed
different events under one number.

## Cause

A server that could not make its record's default folder only logged a warning.

## Fix

It does not start unless the folder is writable, or the operator gives `--no-record`. A full disk does not stop a server that has its
folder. A deployment that had no record needs one of the two settings before it upgrades.

## Test

`TestAServerStartsWithoutARecordOnlyIfToldTo` in `cmd/driftproof`.
