# Fuzzing the parsers

Each target ran for ten minutes, with one worker at low priority on a shared machine. None failed.

| Package | Target | Reads | Executions |
| --- | --- | --- | --- |
| `wire` | `FuzzFrame` | Frames, appends, entries, bundles | 5,317,530 |
| `transport` | `FuzzHello` | The handshake between nodes | 3,831,512 |
| `consensus` | `FuzzMessage` | Peers' messages | 2,950,992 |
| `wal` | `FuzzSegment` | A damaged log segment | 2,295,093 |
| `wal` | `FuzzSummary` | A write's summary | 11,660,665 |
| `wal` | `FuzzSnapshot` | Snapshot files | 7,759,399 |
| `state` | `FuzzSnapshotAndEntry` | The state, and an entry applied to it | 3,799,889 |
| `store/run` | `FuzzRun` | Runs | 3,020,630 |
| `store` | `FuzzPositionAndFileName` | Feed positions, runs' names | 2,562,310 |
| `backup` | `FuzzBackup` | Backups | 2,482,593 |
| `cli` | `FuzzValues` | Flags' values | 1,285,690 |
| `lab/scenario` | `FuzzScenario` | Scenario files and overrides | 5,939,475 |

Three ran for two more minutes after their parsers or inputs changed: `FuzzFrame` 1,091,133 times,
`FuzzMessage` 511,186 and `FuzzSummary` 2,667,703.

The first try of `FuzzSegment` made 434 executions in three and a half minutes, since Go spends up to a minute shrinking each
new input. `-fuzzminimizetime 20x` cured that.

## The smaller parsers

These ran for ten minutes each too, with one worker at low priority on a shared VM. Where a target failed, the count is of the ten minutes after the fix.

| Package | Target | Reads | Executions | Found |
| --- | --- | --- | --- | --- |
| `consensus` | `FuzzWitness` | The witness | 3,648,626 | |
| `transport` | `FuzzStripes` | A striped connection's greetings and chunks | 3,261,327 | |
| `security` | `FuzzIdentity` | A node's name in a certificate | 4,361,596 | |
| `state` | `FuzzSplitName` | Names of pools' shards | 6,266,909 | |
| `cli` | `FuzzConfig` | A node's config file | 923,581 | |
| `fault` | `FuzzUndoLog` | Undo logs | 4,499,978 | A step's sizes were not checked, and a bad one crashed the reader |
| `lab/record` | `FuzzRecord` | Records | 4,334,419 | A note with an unknown metric panicked. Its buckets were unchecked too |
| `lab/record` | `FuzzPackedRecord` | A packed record's columns | 7,209,802 | An unknown outcome panicked, and a huge count of events hung |
| `lab` | `FuzzJournalAndOutside` | Hosts' journals, and `--outside` | 1,121,360 | |
| `lab/source` | `FuzzCursor` | The load's cursors | 7,251,640 | |

All four failures were in the test tools, which had trusted their own files. `FuzzIdentity` also failed once by its own mistake: it took two escapings of
one path for different names. It now compares the decoded parts.

`FuzzMessage` and `FuzzStripes` ran for another ten minutes each after their formats changed, with 3,826,147 and 4,259,584 executions and no failure.

`FuzzUndoLog` reads steps and does not undo them, since that would act on any path that an input names. Formats that a library parses (protobuf, JSON, gob) have
no target, nor have the readers in `audit/` and `bench/`.

## Storage sets, datagrams and the changed formats

These ran side by side for ten minutes each, with one worker at low priority, on a machine that was at times heavily overloaded. The first eight targets were new.

| Package | Target | Reads | Executions |
| --- | --- | --- | --- |
| `datagram` | `FuzzDatagram` | Renewals and replies, forged and sealed | 5,585,006 |
| `wire` | `FuzzCodec` | A bundle's compressed events, both ways | 1,239,866 |
| `storage/window` | `FuzzClientFrame` | A client's appends and saves, through a bundle and a sort | 5,011,882 |
| `storage/bundlelog` | `FuzzDamagedSegment` | A damaged segment of the bundle log | 4,199,200 |
| `storage/catalog` | `FuzzFileName` | The names of runs and marks | 5,811,161 |
| `storage` | `FuzzRead` | Reads and feeds' places, on a node with history | 1,985,064 |
| `storage` | `FuzzAnswer` | A storage node's answers | 1,414,822 |
| `state` | `FuzzSetEntries` | Heads, saves and commands about sets | 1,475,890 |
| `wire` | `FuzzFrame` | Frames, appends, entries | 5,434,437 |
| `wire` | `FuzzHeads` | Heads and bundles | 4,365,105 |
| `wire` | `FuzzSave` | Saves | 5,633,110 |
| `storage/run` | `FuzzRun` | Runs | 3,529,792 |
| `state` | `FuzzSnapshotAndEntry` | The state, and an entry applied to it | 3,567,660 |
| `replica` | `FuzzPosition` | Feed positions | 2,277,145 |
| `backup` | `FuzzBackup` | Backups | 1,855,174 |
| `wal` | `FuzzSegment` | A damaged log segment | 2,191,013 |
| `wal` | `FuzzSnapshot` | Snapshot files | 8,643,261 |
| `consensus` | `FuzzMessage` | Peers' messages | 2,948,995 |
| `consensus` | `FuzzIncarnations` | The record of incarnations | 3,371,010 |
| `consensus` | `FuzzWitness` | The witness | 3,012,300 |
| `transport` | `FuzzHello` | The handshake between nodes | 3,228,262 |
| `transport` | `FuzzStripes` | Striped connections | 3,253,692 |
| `security` | `FuzzIdentity` | A node's name in a certificate | 4,222,189 |
| `web` | `FuzzManyBatchesParseAsTheLibraryHasThem` | Many batches in protobuf | 1,685,794 |
| `web` | `FuzzManyBatchesInJSONParseAsTheLibraryHasThem` | The same in JSON | 1,571,333 |
| `cli` | `FuzzConfig` | A node's config file | 228,886 |
| `lab/record` | `FuzzRecord` | Records | 371,229 |
| `lab/scenario` | `FuzzScenario` | Scenario files and overrides | 8,664,601 |

One found a fault, again in a test tool. After 5.1 million executions `FuzzScenario` hung on an override whose key had over 2,600 parts, which is now refused.
Its count is of the ten minutes after the fix. Two others ran twice without a fault of the product. `FuzzAnswer`'s own node waited for rows where no server sends them.
`FuzzClientFrame` ended its first ten minutes with Go's "context deadline exceeded", and named no input.

The frames of receipts and of `blob`'s ranges have no target of their own. They are fields of a fixed size inside frames, which `FuzzFrame` reads.

## After 3835a9c

The runs above were all made before 3835a9c. Twelve targets were then added for parsers that had none, which makes 53. These ran at 7355eff for ten minutes each,
with one core each. None found a failing input.

| Package | Target | Executions |
| --- | --- | --- |
| `authority/consensus` | `FuzzIncarnations` | 2,947,008 |
| `authority/consensus` | `FuzzMessage` | 2,604,693 |
| `authority/consensus` | `FuzzWitness` | 3,051,254 |
| `authority/query` | `FuzzPosition` | 4,320,548 |
| `authority/replica` | `FuzzPassSecrets` | 1,934,909 |
| `authority/state` | `FuzzSetEntries` | 1,046,547 |
| `authority/state` | `FuzzSnapshotAndEntry` | 3,325,501 |
| `authority/state` | `FuzzSplitName` | 5,204,825 |
| `authority/state` | `FuzzStart` | 4,641,201 |
| `authority/wal` | `FuzzSegment` | 2,599,268 |
| `authority/wal` | `FuzzSnapshot` | 7,940,437 |
| `authority/wal` | `FuzzSummary` | 13,751,673 |
| `backup` | `FuzzAdd` | 1,411,889 |
| `backup` | `FuzzListing` | 2,108,924 |
| `backup` | `FuzzOrder` | 2,477,214 |
| `backup` | `FuzzReach` | 2,475,028 |
| `backup` | `FuzzRestoreRecord` | 2,581,753 |
| `cli` | `FuzzConfig` | 755,018 |
| `cli` | `FuzzValues` | 963,715 |
| `door/upstream` | `FuzzAnswered` | 3,696,083 |
| `door/web` | `FuzzManyBatchesInJSONParseAsTheLibraryHasThem` | 1,231,714 |
| `door/web` | `FuzzManyBatchesParseAsTheLibraryHasThem` | 1,384,996 |
| `net/datagram` | `FuzzDatagram` | 5,304,760 |
| `net/security` | `FuzzIdentity` | 3,298,013 |
| `net/transport` | `FuzzStripes` | 2,832,694 |
| `net/wire` | `FuzzCheckEntry` | 4,982,516 |
| `net/wire` | `FuzzCodeOf` | 5,239,723 |
| `net/wire` | `FuzzCodec` | 1,626,929 |
| `net/wire` | `FuzzFrame` | 5,028,242 |
| `net/wire` | `FuzzHeads` | 4,055,420 |
| `net/wire` | `FuzzPackedPage` | 5,300,026 |
| `net/wire` | `FuzzSave` | 6,019,023 |
| `net/wire` | `FuzzScanRenewals` | 5,549,052 |
| `net/wire` | `FuzzSmallBodies` | 5,445,941 |
| `prefix` | `FuzzPrefix` | 20,400,074 |
| `server` | `FuzzLabel` | 1,297,065 |
| `storage` | `FuzzAnswer` | 1,293,550 |
| `storage` | `FuzzFetched` | 2,313,071 |
| `storage` | `FuzzRead` | 1,806,796 |
| `storage/bundlelog` | `FuzzDamagedSegment` | 3,227,536 |
| `storage/catalog` | `FuzzFileName` | 4,735,987 |
| `storage/run` | `FuzzRun` | 3,966,611 |
| `storage/window` | `FuzzClientFrame` | 5,644,016 |
| `sys/fault` | `FuzzUndoLog` | 1,450,813 |
| `testing/client` | `FuzzSourceCursor` | 1,572,195 |
| `testing/lab` | `FuzzJournalAndOutside` | 529,234 |
| `testing/lab/record` | `FuzzPackedRecord` | 5,931,083 |
| `testing/lab/record` | `FuzzRecord` | 1,417,311 |
| `testing/lab/source` | `FuzzCursor` | 6,502,470 |

`FuzzOrder`, `FuzzRestoreRecord` and `FuzzLabel` ended with Go's "context deadline exceeded", as `FuzzClientFrame` once did. Each was still running at its usual
rate when the time was up, and named no input, so this seems to be a race in Go's fuzzer at its time limit.

The 18 targets that are new since 3835a9c also ran for ten minutes at the same commit, side by side on three cores. All passed, including those three.
That is the only run on record of `FuzzMountTable`, which made 296,516 executions.

## What is not covered

No result was kept of the runs of `FuzzBackup`, `FuzzHello` and `FuzzScenario` at 7355eff. They passed ten minutes at 716473d, with 1.9, 3.2 and 5.6 million executions.
Changes after 7355eff have had no long run.
