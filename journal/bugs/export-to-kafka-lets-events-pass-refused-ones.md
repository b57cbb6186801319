# The export to Kafka let events pass refused ones, and its rule for repeats then dropped those

## Found by

An independent reading of the unreleased exporter, and then a test with kfake.

## How it showed

A broker refused one request for good. A stream's event 9,951 then followed its event 5,000. The page was sent again, but the manual tells consumers to drop any event whose
number is not above the last, so they would have lost 4,950.

The same rule dropped new events after a recovery or a restore, which use numbers again. That was found by reading, and not tried.

## Cause

The library fails the records that it has buffered behind a refused one, and buffers 10,000 at most. The rest of a larger page waited outside, and went on. All shares used one client,
so one share's failure could do the same to another's page.

## Fix

Each grant has a client of its own, which sends nothing until it has the whole page. Records also carry their token, which is higher after a recovery, and the rule compares that first.

## What is left

An inbox's events all have the token 1, so a consumer must forget its partitions' numbers after a recovery. A header with the epoch [has since spared it that](kafka-topic-does-not-say-when-an-inbox-uses-its-numbers-again.md).

## Test

`TestKafkaGetsNoEventAheadOfOneThatItHasRefused`, which failed without the fix. The test with kills and pauses demands the token.
