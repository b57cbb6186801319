# A copy of the export that could not reach Kafka kept its shares

## Found by

An independent test of the export.

## How it showed

One of two copies lost its link to the brokers. For the 130 s of the trial it kept its shares, and the status said healthy.

## Cause

The library tries for ever, and nothing else had a limit. Calls to a folder had none either.

## Fix

A share fails once Kafka has confirmed nothing for a lease time. A call to a folder is left behind after 20 s, and a second more for each MiB. In the trial the sound copy had delivered all events after 33 s.

## Cost

A share also fails, and repeats its page, in an outage of Kafka that is longer than the lease.

## Test

`TestACopyThatKafkaConfirmsNothingToFailsItsShares` and `TestAFolderThatHangsIsLeftBehind` in `cmd/driftproof-export`.
