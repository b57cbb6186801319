# The export repeated a key that was given as an argument

## Found by

An independent test of the guards.

## How it showed

`driftproof-export parquet warehouse out KEY` printed the whole key. So did a node whose config file had a key twice as a name.

## Cause

The export's parser saw the arguments before anything had looked for a key. A config file was searched only once it had been parsed.

## Fix

Each argument goes through `setting.RefuseKey` first. So does the parser's error for a config file.

## Cost

None.

## Test

`TestAKeyInAnArgumentIsNotRepeated` in `cmd/driftproof-export`, and `TestAKeyThatAConfigFileHasTwiceIsNotRepeated` in `internal/cli`.
