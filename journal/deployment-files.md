# The deployment files, read against their tools

None of the files in `deploy/` had been run. Reading them against what systemd, Docker, Kubernetes and Prometheus do found the faults below.
The Kubernetes ones were then tried on a real API server, scheduler and controller manager (1.34.3), with five made-up nodes and a
script in the kubelets' place. No container ran until [later](deployment-trial.md).

## Kubernetes

**Founding.** A local volume stays where its first pod ran. With one node larger than the rest, all five founding pods went to that node,
and then only one server could ever have been scheduled. Anti-affinity alone is not enough: `found` ends at once, and the scheduler ignores finished pods.
So `found` is now an init container, and a pause container holds the machine until all five are placed. They went to five nodes.
They also ask for a server's resources and spread over zones, since the volume fixes both.

**Upgrades.** A StatefulSet's rolling update does not consult the PodDisruptionBudget, and under `Parallel` it does not wait for lower ordinals.
With servers 1 and 2 down, the ready sets were 345, 34, 35 and 45: the majority was lost three times.

| Option | Verdict |
| --- | --- |
| `OrderedReady` | After a full stop, pod 1 is never ready without a majority, so pod 2 is never made |
| `minReadySeconds` | Slows the update, and still ignores the lower ordinals |
| A `preStop` hook that waits for health | The pod is already doomed, and is killed when its grace period ends |
| `OnDelete`, and deleting pods by hand | Rests on the operator's care |
| **`OnDelete`, and a script that evicts** | Chosen. The API server then checks the budget, also against a node drain at the same time |

`/readyz` already fails for a server that is unsure or behind, so the budget counts the right thing. With two down, `roll.sh` stopped nothing. With one down, it replaced only
that one. Then it went on, never below four ready. The budget keeps its default for unready pods: with no leader all are unready, and evicting them would lose their witnesses.

The first try could not be applied over the released set, whose defaulted `rollingUpdate` is invalid with `OnDelete`. Only the real API server showed that. Hence `rollingUpdate: null`.

## systemd

systemd takes death by SIGHUP or SIGTERM for a clean exit, so `Restart=on-failure` left the node down. Nodes now reload their certificates on SIGHUP, and the units say `Restart=always`.

`ProtectHome` hid `~/.aws/credentials`, and `ProtectSystem=strict` made an archive folder read-only. The config file can name any folder, so no list of
`ReadWritePaths` is right by default. The server's unit now has `ProtectSystem=full`, and leaves the rest to its user's permissions. Keys can also come from a root-only environment file.

## Keys that were left lying about

| Where | Now |
| --- | --- |
| `COPY . .` sent `ca.key` to the builder and its cache | `.dockerignore` lists what may go in, since `init`'s folder can have any name. The program was built from what Docker's pattern matcher lets through |
| `git add` took the same files, and the release archive took a `prometheus.key` in `deploy/` | Both leave them out |
| `key create > file` and `backup - > file` left mode 0644 | The command closes a file that everyone can read. A `umask` in the docs would not help a file that exists, nor a user who leaves it out |

## NoSpareServer

It compared sure servers with a majority of `members`, for equality. Both sides counted learners. With three of five voters and an unsure learner, it compared 3 with 4, and was silent
during the very replacement in which it matters. Changing `==` to `<=` would page during every long replacement of one dead server of five. So servers now report `voter` and `voters`.
The first version of those trusted the config file's list, by which a server that had not yet joined called itself a voter. A test on a running cluster caught that.

## A draining gateway stays ready

A load balancer outside Kubernetes keeps sending clients to a gateway that drains, so for a while its `/readyz` failed during the drain. That was undone.
The TypeScript client probes `/readyz` after any late answer, as the rules for a client advise, and leaves at once if it fails. A loaded crowd would then have left together, which the drain is there to prevent.
