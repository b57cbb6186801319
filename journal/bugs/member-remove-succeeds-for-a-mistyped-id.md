# `member remove` succeeded for a mistyped id

## Found by

An independent test of the operator's commands.

## How it showed

`member remove 9` exited with 0 in a cluster that never had a server 9. A script could then stop the server that was meant, which was still a member.

## Cause

An earlier fix let an interrupted removal be repeated after the server had left the list. The leader did not tell that from an id that it had never had.

## Fix

The leader answers `NOT_FOUND` unless its log, its roster or the retired ids name the server. It first waits until no set needs that server, as before.

## Cost

`RemoveMember` now fails with `ErrNotFound` for such an id too. A leader of b4c77bc still reports success.

## Test

`TestLeaderKnowsWhoWasAMember` in `internal/authority/consensus`, and the tests of `member remove` in `cmd/driftproof`.
