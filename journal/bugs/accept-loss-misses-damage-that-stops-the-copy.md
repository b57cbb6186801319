# `set accept-loss` missed the damage that kept a set from being refilled

## Found by

An independent test of the repairs, on real processes.

## How it showed

A set lost two disks, and the third had one bad block. The new nodes were "copying" until the background check came by, and `set accept-loss` said that nothing was lost.

## Cause

A node sends a run unchecked. A peer that found it damaged only asked again, so the sender never suspected it.

## Fix

A node checks a run once it has sent it more often than it has peers, or has failed to read it. That needs no new message, so it also works beside the earlier release. The survey [now reads every run](accept-loss-misses-damage-that-nobody-has-read.md) as well.

## Cost

None for a run that each peer copies once.

## Test

`TestANodeFindsTheDamageThatKeepsItsPeersFromCopyingARun` in `internal/storage`.
