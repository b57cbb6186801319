# A restarted server acknowledged what its failed record lacked

## Found by

An independent test of the core's durability.

## How it showed

An append rightly waited for a server whose record failed, and was confirmed once that server had been restarted. After a power cut and an old disk, its number was used again.

## Cause

The log and the witness are written before the record. The next start trusted the log, and wrote the record only with its first new entry.

## Fix

A start that trusts its disk begins with a job that brings the record up to date, and every reply waits for that as for any write. The job does not write the log, so a full disk does not hold it up.

## Cost

A few syncs of the record at each start.

## Test

`TestARestartedServerAcknowledgesNothingThatItsRecordLacks` in `internal/authority/consensus`. `SILENT_START` in `models/record.pml` is the old rule.
