# A key that was put into the wrong setting was printed

## Found by

A trial of mistakes that users of other systems have reported, on real processes.

## How it showed

With the key itself in `DRIFTPROOF_KEY_FILE`, the command and all four clients printed it whole, as the name of a missing file. The other settings repeated it too. As a zone or a cluster's id it was sent to the
cluster, and as an identity folder it became a folder's name. A private key in `DRIFTPROOF_TLS_KEY` was printed in the same way.

## Cause

Errors repeat the value that they are about, and nothing looked at a value first.

## Fix

One check comes before any use of a setting, and refuses one that has the form of an API key or a private key. The command checks its arguments, its variables and its config file, but not the arguments of the command under `run`.
Masking keys in messages was set aside, since it would not keep one from being sent.

The same place trims each variable, since a final line feed had worked in some clients and not in others.

## Test

The conformance rules `AKeyInAnotherSettingIsRefusedAndNotRepeated` and `SettingsAreTakenAsPeopleSaveThem`, and `TestAKeyInTheWrongPlaceIsNotRepeated` in `cmd/driftproof`.
