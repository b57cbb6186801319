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

Not fuzzed: the witness, which is one checksummed record of a fixed size, and `driftlab`'s own records and undo logs.
