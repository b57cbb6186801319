# `systemctl restart` succeeded though the node could not start

## Found by

Running the units under systemd for the first time.

## How it showed

After a typo in the config file, the command succeeded, and the unit restarted for ever.

## Cause

The units were of the simple type, which counts as started at once.

## Fix

A node [tells systemd](../deployment-trial.md) when it listens, and exits with 78 if its settings are wrong.

## Cost

An earlier program needs its own unit.

## Test

`TestEveryNodeTellsSystemdOfItsStart`, `TestSystemdCanTellAWrongConfigFromACrash`, and `scripts/deploy-trial`.
