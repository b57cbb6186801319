# The command line

## What a line is

Payloads are bytes, and `append` then `read` must give back what went in. `bufio.Scanner` would drop a carriage return, and
skipping blank lines would break "line N is number N". So only a line feed is special. An oversized line stops the command, so
that what is stored is always a prefix of the input, which one number describes.

Each read of standard input becomes one append. A lone line thus waits for nothing, and batches grow with the load. Confirmed
numbers are contiguous, so the printer keeps one counter and a slow reader of the output costs no memory. On a shared machine,
against `dev` with three servers, three runs each: a million short lines took 0.12 to 0.21 s, and a million 190-byte lines from
a pipe 0.86 to 0.87 s. One line, with the start of the process, the grant and the release, took 50 ms.

`read --json` cannot put arbitrary bytes in a JSON string. Base64 for everything would make the usual case unreadable, and a
missing `data` would break `jq .data`. So `data` is always there, and `data_base64` joins it when it is not exact.

## Stopping a command by the end of its lease

| Option | Fails when |
| --- | --- |
| Signal the child | it has children of its own |
| Signal its process group | `run` is killed with SIGKILL |
| `PR_SET_PDEATHSIG` as well | the child has children; or on macOS |
| A cgroup | there are no privileges; or on macOS |
| **A guard process that leads the group, and kills it when a pipe from `run` closes** | a process leaves the group |

That last gap was later closed: see [the guard](run-guard.md).

The guard also pins the group's id, so a late signal cannot hit a stranger. SIGTERM comes a fifth of a lease before the end, and
once it is sent the command is stopped even if a renewal arrives, since it has been told to. The test of the deadline freezes
`run`'s clock and steps it to 10 ms before the end, so it does not depend on the machine's speed.

A command in its own group cannot read the terminal. Handing the terminal over at the start would take it from a pager in the same
pipeline, so `run` does it only when the command stops for want of it.

## Configuration

A config file's keys are the flags, found through kong's model, so there is no second list to keep in step. Kong lets a file
override the environment, which is the wrong way round for us; the resolver skips flags whose variable is set. For completion,
kongplete would have added five modules to everyone who imports the client, to replace about 40 lines.

`found` is a separate command, also in Kubernetes. An init container that founds an empty volume would found a wiped server again.

## Bugs that the tests on real processes found

- Kong passes string arguments through JSON, which replaces bytes that are not UTF-8. A bad shard name was silently turned into a
  valid one, and `run` would have changed its command's arguments. Strings now have their own mapper.
- A door closed a connection as soon as reading ended, so a client that had closed its own side never got the Error frame.
- After stopping its command for want of a renewal, `run` waited another 5 s to release a lease that nobody could hear of.
- The line splitter copied an unfinished line onto itself after every read. Under the race detector, a 1 MiB line that came byte
  by byte never finished.

## Ports for a local cluster

A lab test once failed with "address already in use", and its log was not kept. A block of ports counted as free if nobody answered a dial, and lay
below Linux's usual range for outgoing connections. With that range moved over the blocks and 2,000 idle connections, the same test failed so in 3 runs of 8. Each node's
ports are now bound, without listening, for as long as the cluster is open, and 8 of 8 passed. That is the only cause we could find. Whether it was the first failure's is not known.
