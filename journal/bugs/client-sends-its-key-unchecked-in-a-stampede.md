# A new client sent its key before any door had said what is revoked

## Found by

Counting the questions in a fleet's start: 1,406 of 54,685 were answered. The second fault below was found by reading.

## How it showed

When the doors were crowded, at least 87% of the clients sent their keys unchecked. A revoked node at one of their addresses is idle, and so would have got most of them.
Such a node could also get the key of any new client, by answering first and calling the sound nodes revoked.

## Cause

A client went on after 2 s, whatever it had heard. It also refused to ask a node that an earlier answer had called revoked.

## Fix

[It waits](../replaced/asking-over-tls.md), in all four languages, and asks any node that the CA has signed.
The first fix still trusted one answer of two after 5 s, so a revoked node beside a paused door got the key. That fallback is deleted.

## Test

`NoKeyIsSentBeforeTheRevocationsAreKnown` in `clients/conformance`. Each of its first four cases sent requests to the revoked node in each client, and so did the three that were added for the fallback.
