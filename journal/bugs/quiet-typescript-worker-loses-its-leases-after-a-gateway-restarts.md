# A quiet TypeScript worker lost its leases after a gateway restarted

## Found by

An independent test of the Java, Python and TypeScript clients.

## How it showed

A worker appended once, and its gateway was restarted 6 s later. After 30 s it gave up a healthy session, and blamed the MTU.

## Cause

An idle stream that broke counted as failing since its last reply. Only a new append could clear that doubt.

## Fix

A stream that breaks while nothing waits is no failure, as in Java and Python.

## Test

`AQuietHolderOutlastsABrokenConnection` in clients/conformance, for all four clients.
