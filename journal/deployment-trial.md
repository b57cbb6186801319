# Running the deployment files

The files had only been [read against their tools](deployment-files.md). Run in a QEMU guest, they showed two faults. `scripts/deploy-trial` now repeats that trial.

## A restart that succeeded with a wrong config

The units counted as started once the program was executed. After a typo, `systemctl restart` succeeded and the node restarted for ever, so a rolling change could take down one server after another.

| Option | Verdict |
| --- | --- |
| `RestartPreventExitStatus=2` | The restart still succeeds. Worse, a Go panic also exits with 2, so a crashed node would stay down |
| `ExecStartPre` with a command that checks the config | A second path, which misses a port in use or a folder that cannot be opened |
| **`Type=notify`, and the code 78 for wrong settings** | Chosen. Every failure before the node listens fails the restart. Only the code 78 ends the retries, since a mount or an address may yet appear |

The notice does not wait for a leader, or else the first founder's `systemctl start` would never return. The price is that an earlier program, which sends none, needs its own unit.

We assumed that `systemctl status` shows the cause from the log. In the trial it did not while the unit was being retried, so the node now also sends the cause as its status.

## An image that did not build

Docker 20.10 and buildah 1.28 do not enter an excluded folder for the sake of `!cmd/**/*.go`. Adding `!cmd` alone would let in any keys that lie there, so `.dockerignore` excludes those files again, and the trial plants some.

Docker's older builder has no `$BUILDPLATFORM`. We tried the default `linux`, which buildah refuses, and any default with an architecture is wrong somewhere. So the builder now runs on the target's platform.

## The guest

- Only Kubernetes 1.35 copies a machine's zone to its pods. The script builds it from Go modules, and so needs no other source than those and Debian.
- Importing Go and its caches as an image, 740 MB, took nine minutes of emulated hashing. They are now copied into the layer, in one to three.
- With under two real cores, five pods never became ready: the API server timed out, and so did the handshakes between nodes. We did not find out whether their redials made that worse.
  We then trusted the TSC, chose an older CPU, watched the endpoints in place of polling them, and turned off two controllers. From the first secret to the first append now took 62 s.
  That run also had over three cores, so we cannot say what each change gained.
- **One of the two runs that reached the storage set failed there.** Just after `set add`, all eight pods became unready, and handshakes between nodes were reset. They were still so a minute later, when the trial ended.
  The host was overloaded, so we suspect the same starvation. We have not shown that. The next run, of 4bb8fb29, had priority on four cores, and passed every stage in one piece.
