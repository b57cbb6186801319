# The systemd unit overrode `record_dir` in silence

## Found by

An independent test of the deployment files.

## How it showed

The config file put the record on a second disk, but it stayed on the system's. When those disks went back, a number was used again.

## Cause

The unit gives its folder in a variable, and variables win over the file.

## Fix

For this one setting, the file wins. A change to the unit would not reach those that are installed, and a refusal would stop such servers in the upgrade. The unit's other variable names the witness folder, which is in memory either way.

## Cost

A server that had both begins a new record at its first start.

## Test

`TestAServiceManagersFolderForTheRecordIsOnlyADefault` in `internal/cli`.
