# Runs of the audit

This is the record of what [the audit](../../audit/README.md) and the longer scenarios have found, and at which commits.
Every run had TLS and keys. Events/s is the mean of what was confirmed while faults went on, outages included.

## On one machine

These ran on 6 cores of a busy machine, with their data on tmpfs. "Three clients" means Go, Python and TypeScript.

| Commit | Seed | Servers, sets | Faults | Events checked | Result |
| --- | --- | --- | --- | --- | --- |
| `ea8af2c` | 101 | 3, 0 | 90 s, before the new faults were added; three clients | 1.5 million | Passed |
| `ea8af2c` | 102 | 3, 1 | 60 s of the new faults; three clients | 0.6 million | Passed |
| `7e47909` | 103 | 3, 1 | 60 s, after an upgrade from `3835a9c` | 1.0 million | Passed |
| `7e47909` | 104 | 3, 0 | 90 s of `freeze-all`; three clients, and 24 more in TypeScript | 0.2 million | Passed |
| `7e47909` | 105 | 3, 1 | 45 s, after an upgrade from `59b2783` | none | **Failed:** see below |
| `6c46b24` | 105 | 3, 1 | The same, after the fix | 0.5 million | Passed |
| `7e47909` | 107 | 3, 2 | 150 s, with `--archive`; three clients | 1.1 million | Passed |
| `6c46b24` | 108 | 5, 0 | 150 s, mostly of disks and slow nodes | 18.0 million | Passed |
| `73ac856` | 109 | 3, 1 | 120 s, mostly changes of sets; three clients | 3.5 million | Passed |
| `551acfa` | 110 | 3, 1 | 35 s of `cancel-replace` | 0.5 million | Passed |
| `551acfa` | 111 | 3, 1 | 30 s; three clients | 0.4 million | Passed |

In the failed run, every server took a sound run of format 1 for a damaged one when it came to free trimmed events, and the cluster stayed degraded. `e795961` fixed that.

Two of the new faults prove less than they were meant to:

- `unequal-copies` was run three times against `3835a9c`, and never set off that release's deletion at a restart. The `prefixes` check did fail there, as it should.
- In all nine cases of `cancel-replace` whose outcome was kept, the set ended with the new node. The audit cannot tell whether the replacement had already ended or the cancel had no effect.

### After incremental backups and feeds that fetch ahead

These ran on 3 or 4 cores each. `8e252ca+` is that commit with the audit's new checks, which `ed890e8` added.

| Commit | Seed | Servers, sets | Faults | Events checked | Result |
| --- | --- | --- | --- | --- | --- |
| `8e252ca+` | 203 | 3, 2 | 150 s; three clients | 1.2 million | Passed |
| `8e252ca+` | 204 | 3, 1 | 45 s, after an upgrade from `59b2783` | 0.9 million | Passed |
| `8e252ca+` | 205 | 3, 1 | 60 s, after an upgrade from `3835a9c` | 1.6 million | Passed |
| `8e252ca+` | 206 | 5, 0 | 150 s | 1.4 million | Passed |
| `8e252ca+` | 207 | 3, 1 | 150 s of changes of sets, erasures, vouches and blackouts; three clients | 1.3 million | Passed |
| `8e252ca+` | 208 | 3, 0 | 150 s, with large events | 1.5 million | Passed |
| `0265bfa` | 209 | 3, 0 | 120 s, with an archive, which had two files at the end | 21.2 million | Passed |
| `0265bfa` | 210 | 3, 1 | 180 s, mostly of disks and erasures | 1.5 million | Passed |
| `0265bfa` | 211 | 3, 2 | 120 s, after an upgrade from `3835a9c`; three clients | 2.5 million | Passed |
| `0265bfa` | 212 | 3, 0 | 60 s, after an upgrade from `59b2783` | 1.1 million | Passed |
| `0265bfa` | 213 | 5, 2 | 200 s; three clients | 0.8 million | Passed |
| `0265bfa` | 214 | 3, 1 | 200 s | 1.8 million | Passed |
| `7355eff` | 215 | 3, 1 | 120 s; three clients | 0.6 million | Passed |
| `75d04a3` | 216 | 3, 2 | 90 s, after an upgrade from `3835a9c`; three clients | 1.8 million | Passed |
| `75d04a3` | 217 | 3, 1 | 60 s, after an upgrade from `59b2783` | 0.9 million | Passed |
| `75d04a3` | 218 | 3, 1 | 120 s, with an archive, which had one file at the end | 12.5 million | Passed |
| `75d04a3` | 219 | 3, 0 | 200 s; three clients | 1.8 million | Passed |
| `0fe6bff` | 220 | 3, 2 | 90 s, after an upgrade from `3835a9c`; three clients | 1.9 million | Passed |
| `0fe6bff` | 221 | 3, 1 | 75 s, after an upgrade from `59b2783` | 1.2 million | Passed |
| `f4c0ba3` | 222 | 3, 1 | 90 s of wipes, blackouts, vouches and changes of members | 1.1 million | Passed |
| `f4c0ba3` | 223 | 3, 0 | 75 s; three clients | 0.7 million | Passed |

Seeds 203, 208 and 220 had `--archive` too, but were probably too small to use it. No run found a fault in the product.
That is weak evidence about rare faults: the simulation found several in these same commits, among them a lost append after a failed sync, which the audit cannot cause.

Three checks were themselves wrong:

- **`keys` asked for more than is promised.** On starved cores, its revoke ended after the first fault had cut a server off. For the next 4 s, four doors answered stale reads with that key, until that server had a leader again.
  The manual allows a server that is cut off to answer those. Since `55c95f6`, the faults wait until every server has applied that revoke. Keys are also revoked throughout the faults, and no door may then answer a read that needs a majority.
- **`feed-ahead` at first could not fail.** It passed on the parent of `b46251e`, which is known to yield trimmed events. It paused after the first page and for 200 ms, but the client fetches ahead only from the second page, and only for a quicker reader.
  Since `0265bfa` it fails on that build in 4 cases of 6. Seeds 203 to 208 had the weak check.
- **`damaged-backup` damaged the record of earlier restores,** which is no part of a backup, and so failed a trial run.

The new check `cancel` settles the doubt above: with no other fault, a cancel kept the old node in all 13 runs that tried it.

### After epochs

A vouch now ends every lease, so `steady` was wrong to allow no loss. Excusing all losses near a vouch would have hidden real ones. So the record
names each vouch that took effect, and a lease may be lost only if one began while it was held. It must then be lost, nothing may be stored under it,
and no shard may be granted for 10 s. With `--longest-lease 0s` put into the fault, that last check failed 58 times, as it should.

| Commit | Seed | Servers, sets | Faults | Vouches | Events checked |
| --- | --- | --- | --- | --- | --- |
| `408d56ab` | 7 | 3, 0 | 45 s | 0 | 0.2 million |
| `408d56ab` | 2 | 5, 2 | 90 s of six kinds | 3 | 0.2 million |
| `a8618cb2` | 3 | 3, 2 | 180 s | 1 | 0.7 million |
| `a8618cb2` | 4 | 3, 1 | 150 s, mostly of disks | 4 | 0.3 million |
| `e4c056b6` | 7 | 3, 0 | 80 s | 1 | 0.4 million |
| `e4c056b6` | 6 | 5, 1 | 240 s of seven kinds | 2 | 0.9 million |
| `33215388` | 8 | 3, 1 | 120 s of five kinds; three clients | 2 | 0.5 million |
| `33215388` | 9 | 3, 1 | 60 s of three kinds, after a rolling upgrade from `038032ff` | 3 | 0.3 million |
| `da2314ce` | 10 | 3, 0 | 200 s of `vouch` | 13 | 0.1 million |
| `da2314ce` | 11 | 5, 2 | 200 s of seven kinds | 4 | 0.4 million |
| `ea055925` | 12 | 3, 2 | 100 s of seven kinds | 3 | 0.3 million |
| `ea055925` | 7 | 5, 0 | 100 s | 1 | 0.6 million |

All passed. The first six had the new checks on top of that commit. Those with sets had `--archive`, but for the upgrade, and most were probably too small to use it.
Every vouch was true, so these runs say nothing of a recovery that loses entries. Directed trials found several faults there in the same commits.

## On separate machines

These ran on virtual machines of 8 cores, whose speeds vary. Each run had three servers, two gateways, and four machines of clients in all three languages.
The nodes' clocks ran 10% fast and the workers' 10% slow. A power loss dropped unsynced writes and the witness.

| Commit | Sets, seconds | Power losses | Partitions, pauses | Events checked | Events/s | Result |
| --- | --- | --- | --- | --- | --- | --- |
| `f7eeb34` | 2, 105 | All servers and storage nodes at once, twice; six single nodes, of which one came back empty | 2, 2 | 94.9 million | 887,000 | Passed once the records' clocks were corrected |
| `0fe6bff` | 2, 105 | All at once, three times; six single nodes, of which two came back empty | 3, 3 | 88.3 million | 833,000 | Passed |
| `0fe6bff` | 0, 72 | All at once, three times; two single servers, of which one came back empty | 2, 2 | 47.8 million | 646,000 | Passed |

`0fe6bff` has the product code of `c478e92`. The later fix `c6a2a4e` changes how a door judges the status, and was audited **only on one machine**, with seeds 222 and 223.
These runs do not check backups, erasure, vouching, upgrades or changes of members.

The first run's record at first failed `fresh`, `held`, `revoke` and `tokens`, with a skew of 100 ms. Those checks compare times from different machines.
Measured over UDP, the clients' wall clocks were up to 249 ms apart, and drifted by up to 2 ms a minute. With each machine's offset taken off its records, the run passes at 100 ms and at 20 ms.
At 5 ms it fails `held` seven times, which fits the drift, since the offsets were measured ten minutes late. For the other two runs they were measured before and after the load, and both passed at 5 ms.

Reading single streams back was slow. One process with four reads at a time got under 500,000 events/s from the cluster with sets, and was given up. Eleven processes with 16 reads each took 89 s for three copies of 95 million events.

### Earlier runs

These ran at `73ac856`. They had no Python client, and allowed a skew of 100 ms.

| Cluster | Power losses | Events checked | Events/s | Result |
| --- | --- | --- | --- | --- |
| 3 servers, for 62 s | All at once, three times; one server, twice, once coming back empty | 31.1 million | 494,000 | Passed |
| 3 servers and a set, for 82 s | All at once, three times; all servers; the whole set, twice; one server; one storage node, which came back empty | 44.3 million | 533,000 | Passed |

`thousand-nodes` ran once at full size, on 41 machines. It kept every promise in 13.0 million events, and lost no healthy lease, but **missed** a bound: the longest takeover took 15.5 s, where 13 are allowed.
Appends were slow too, with a median wait of 151 ms and a p99 of 9.2 s. The p99 was over 3 s even before the first fault, and the cause was not found.

`steady` passed on 9 machines at 500,000 events/s. It ran for 23 minutes instead of 30, with a retention of 3 minutes instead of 10. An earlier start was given up before any event, since it left no time to set up.
It checked 695 million events, with a p99 wait of 32 ms and an erasure that took 41 s. The mean of the seconds' p99 was 38 ms in the first five minutes and 27 ms in the last five, and their median was 22 and 23 ms.
The group's lag stayed level, with a p99 of 172 ms.

| Range over three nodes | Minutes 5 to 10 | The last five minutes |
| --- | --- | --- |
| A storage node's runs | 104 to 127 | 103 to 128 |
| Its disk, in MiB | 6,478 to 7,452 | 6,607 to 7,162 |
| Its memory, in MiB | 1,237 to 1,496 | 1,248 to 1,510 |
| Its open files | 181 to 215 | 178 to 211 |
| A server's disk, in MiB | 904 to 1,038 | 731 to 1,135 |
| Its memory, in MiB | 530 to 776 | 571 to 781 |
| Its open files | 120 to 150 | 127 to 156 |

## The whole-node simulation

Of 5,726 runs between `ed453f5` and `73ac856`, 7 failed. None lost an event or gave a wrong answer. [The journal](../wider-search.md) lists the failures that are still open.
