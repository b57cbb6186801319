# A large page on a slow link started again for ever

## Found by

`TestGo/ASlowLinkCarriesEverythingOnce`, which failed now and then on a busy machine with "read was never answered".

## How it showed

The Go client dialled the same door about once a second and asked for the same page of 4 MB, which never arrived.

The test passed on a quiet machine by luck. Its reader had just waited for a large append, so its estimate of the delay was
high. On a busy machine a renewal could be answered between that append and the read, which wore the estimate down. Three
loops of the test on one shared core did not fail. Ten seconds of small appends before the read made it fail at once.

## Cause

The link passes 64 KiB every 262 ms, and a door counted as silent 200 ms after the last byte. The client moved in the gap.
A handshake is small and quick, so the move succeeded, threw the page away, and taught the client nothing. One lost packet
in each transfer does the same on a real link, since TCP waits at least 200 ms before it sends again.

A second fault hid behind it. A read was sent again after 15 s even while its answer was arriving, so the page came twice,
and the next page waited behind the copy.

## Fix

- A probe that waits behind an arriving frame counts toward the delay while it waits, and not only once it is answered.
  Patience thus grows with the time that a move would throw away.
- A client that leaves two silent doors in a row doubles its estimate. That covers a link whose first piece is already late.
- No request is sent again while a probe waits behind an arriving frame.

## Cost

A door that falls silent in the middle of a long transfer is left later: after three times as long as the transfer had
taken, and 12 s at most. A session that is short of time still leaves at once.

## Test

`TestAPageOnASlowLinkArrives`.
