# A close gave up on one slow send

## Found by

A review of the close.

## How it showed

In Java, Python and TypeScript, a producer sent 1 MB over a link of 1 Mbit/s, and the close failed after one lease time.

## Cause

Only an answer counted as progress. Small sends are joined into calls that fit the link, but one large send is one call.

## Fix

A close also waits for the first try of a call that is larger than what is known to fit. That try ends by itself if the connection dies or the door cannot store it. In case neither shows, it gets a lease
time for each 16 KiB, which is the slowest progress that a close accepted before.

Counting the bytes written would be more direct, but Python's gRPC does not show them. Splitting the send would not help with one large event.

## Cost

With a large send and a dead connection or a stopped set, a close gives up only once that try has failed. A later try, as after a change of door, gets no extra time.

## Test

`ACloseWaitsForOneSlowSend` in clients/conformance, for all four clients.
