# A vouch took its tokens from the clock

## Found by

A review of unsafe defaults and examples.

## How it showed

By reading: if the records had gone back past an earlier recovery and the clocks were behind, tokens went down. The manual's example also revived revoked keys and removed rules if it was pasted.

## Cause

A restore demanded `--above`, and a vouch only offered it.

## Fix

A vouch without `--above` is refused unless every server answers, none has rebooted and the cluster has not halted. A record does not suffice, since nothing shows that it has not gone back. The example takes its options from variables, and fails while they are unset.

## Cost

Most vouches need one more option, and `Admin.Vouch` is refused in those cases.

## Test

`TestAVouchNeedsATokenUnlessEveryServerAnswersWithItsWitness` in `internal/testing/nodesim`. `TestTheManualsVouchDoesNothingAsItStands` in `cmd/driftproof`.
