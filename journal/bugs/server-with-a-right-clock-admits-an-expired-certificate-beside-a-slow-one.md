# A server with a right clock admitted an expired certificate beside a slow one

## Found by

An independent test of the unreleased change that [follows corrected clocks](../certificate-expiry.md#following-corrected-clocks).

## How it showed

With one server down and another's clock behind, the third admitted an expired gateway, which 0.7.0 refused.

## Cause

While a node heard a majority, the time that most clocks had *reached* overruled its own. With two servers, that is the slower clock.

## Fix

Only a time that most clocks have *not passed* overrules the node's own.

## Cost

With one server down, a clock that is ahead of a peer's end refuses that peer, as in 0.7.0.

## Test

`TestARightClockRefusesAnExpiredCertificateBesideASlowOne` in `internal/net/security`.
