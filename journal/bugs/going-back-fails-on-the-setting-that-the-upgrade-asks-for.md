# Going back failed on the setting that the upgrade asked for

## Found by

An independent test of upgrades and changes of members.

## How it showed

A server that went back to 0.4.0 by the documented steps did not start, because its config file had `outage_keys`.

## Cause

A release refuses settings that it does not know, and the steps did not mention the config file.

## Fix

The steps name the settings to remove. The released program cannot be changed.

## Cost

None.

## Test

`TestRollingUpgrade` in `internal/testing/operations` compares the settings of this program and of the earlier release, and fails unless the steps name each new one.
