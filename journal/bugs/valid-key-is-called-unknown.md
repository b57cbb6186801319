# A valid key was called unknown or revoked

## Found by

Independent tests of the doors and of the manual, which left both cases as leads.

## How it showed

The command and the Go client were refused if `DRIFTPROOF_KEY` ended in a line feed or a carriage return, as it does when it comes from a secret store or from a file saved on Windows. The status page was refused if an operator's own admin key had `+`, `/` or `=`.

## Cause

Only a key that came from a file was trimmed. The page percent-encoded the key, and no door decodes one.

## Fix

The Go client trims every key, as a door does over HTTP. The other three clients already refuse such a key, and name the cause. We first copied their rule, but it would have locked out an operator whose own key has a space inside. The page replaces only the characters that a header cannot hold.

## Cost

None.

## Test

`TestAKeyInTheEnvironmentMayEndItsLine` in `cmd/driftproof`, and `TestPageWithAKeyMarkupAndServersDown` in `internal/testing/operations`.
