# Runs of the audit

This is the record of what [the audit](../audit/README.md) and the longer scenarios have found, and at which commits.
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

## On separate machines

These ran at `73ac856`, on virtual machines whose speeds vary. The runs with power loss were **not repeated** on a later commit. They had no Python client, and allowed a skew of 100 ms.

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

Of 5,726 runs between `ed453f5` and `73ac856`, 7 failed. None lost an event or gave a wrong answer. [The journal](wider-search.md) lists the failures that are still open.
