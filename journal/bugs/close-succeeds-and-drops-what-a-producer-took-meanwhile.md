# A close succeeded, and dropped what a producer took meanwhile

## Found by

An independent test of the Java, Python and TypeScript clients.

## How it showed

A program was still sending when SIGTERM closed its client. Each send returned a number, and the last few events were never
stored.

## Cause

As [in Go](close-succeeds-and-drops-events-that-send-took.md), producers took events during the last flush.

## Fix

They refuse events from the moment at which the handlers have drained.

## Test

`ACloseStoresAllThatWasTaken` in clients/conformance, for all four clients.
