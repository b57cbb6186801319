# Going back failed on the setting that the upgrade asked for

## Found by

An independent test of upgrades and changes of members.

## How it showed

A server that went back to 0.4.0 by the documented steps did not start, because its config file had `outage_keys`.

## Cause

A release refuses settings that it does not know, and the steps did not mention the config file.

## Fix

The steps name the settings to remove. The released program cannot be changed.

## Test

There is none in the project, since it would need the program of 0.4.0, and only the manual has changed.
