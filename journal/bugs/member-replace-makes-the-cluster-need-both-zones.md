# `member replace` made the cluster need both zones

## Found by

An independent test of upgrades and changes of members.

## How it showed

The servers and a set both needed the east. After a replacement the servers needed the west, so the loss of either zone stopped appends.

## Cause

The check compared only how many zones the servers needed.

## Fix

It also compares how many the servers and the sets need together.

## Test

`TestTheServersMayNotNeedAnotherZoneThanTheSets` in `internal/zone`.
