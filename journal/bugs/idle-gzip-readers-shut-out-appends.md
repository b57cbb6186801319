# Idle readers that used gzip made a door refuse everybody's HTTP and gRPC appends

## Found by

An independent test of the doors.

## How it showed

One reader followed 4,000 quiet streams with requests of 70 bytes. The door then refused another client's append for as
long as the reader stayed.

## Cause

Each compressed byte was charged as the 1,032 that it can become, and the charge stood until the call ended.

## Fix

Once a request is decoded, its charge falls to its real size.

## Cost

A compressed request is measured once more.

## Test

`TestACompressedRequestThatWaitsCountsForItsRealSize`.
