# A page of small events was over 4 MiB in JSON

## Found by

An independent test of the doors.

## How it showed

A feed's reply had 5.9 MB.

## Cause

A page is bounded by its size in protobuf, and JSON makes a small event up to six times as large.

## Fix

A door asks for pages of 384 KiB on behalf of a caller who speaks JSON.

## Cost

Such a caller makes up to 2.7 times as many calls for a long read.

## Test

`TestAPageOfSmallEventsIsUnder4MiBInJSON`.
