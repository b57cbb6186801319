# What a backup and a restore must not carry over

## A folder copied over the old one

The manual said to keep the old folders, and to copy the new ones to the same path. The result had two labels, and the server
looked only for its own. Once the old cluster had written enough after the backup, the server ran the old state, with the old tokens.

| Option | Why not, or why |
| --- | --- |
| Put the cluster's id in the folder's path | It breaks scripts and units, and guards no other copy |
| Put the id in every segment, snapshot and run | Three new formats, and a second copy of the same restore still passes |
| **Refuse a second label** | Chosen. It also covers folders restored by the first release |
| **An inventory of names and sizes, checked at the first start** | Chosen. It catches a label removed by hand, a copy cut short, and a second copy over a folder that has run |

The inventory has no checksums, since the files have their own, and reading the whole history would delay the start.

## Hard links

The restore linked runs between folders, on the belief that runs never change. A server reuses the files that it drops, so one
server wrote over the others' runs. Each folder now gets its own files. With 205 MB of history and three servers, the folder grew from
196 to 588 MiB, and the restore from 0.7 to 3.7 s (one run each, on a busy machine).

## Trimmed events

Runs were copied whole, and a run keeps its trimmed events until half of it is trimmed. Now a run whose index shows any is written anew
into the backup, by the streams' first numbers as of the cut. Other runs are still copied as they are.
Version 1 of the format wants a run's size and checksum before its bytes.

| Option | Why not |
| --- | --- |
| Rewrite the server's runs first | A backup would need free disk, and only the leader may rewrite archived runs |
| Write to a scratch file | It needs up to a whole merged run of free disk, and sends nothing meanwhile |
| Write twice, first only to learn the name | Twice the work, and a merged run of 16 GiB could outlast the command's 90 s of patience |
| **Version 2: pieces of 256 KiB, and then the name** | Chosen. Pieces of one size need no table to be read at an offset |

A backup of 205 MB took 0.4 to 0.7 s before. It took 0.5 s with trimmed events in it, and 1.2 s without, so the machine's noise was larger than the cost.
The restore drops trimmed events from a backup of version 1 in the same way.

## Keys

A key that was revoked after the backup was valid again, until the operator remembered a step that came after the servers' start.
Nothing in a backup can know of that revocation.

| Option | Why not |
| --- | --- |
| Ask the old cluster | It is usually gone |
| Keep all, with a flag to revoke some | Forgetting opens the cluster in silence |
| Refuse until the operator chooses | A rehearsal needs no old key |
| **Revoke all, with `--keep-keys`** | Chosen. Forgetting gives clients a clear refusal, and the restore lists each key's fate |

Revoked keys keep their places, so the new admin key takes the last one's place when all 65,536 are used.
Retention rules have no safe default, so [the restore asks](bugs/restore-revives-a-removed-retention-rule.md).

## Consumer groups' positions

A restore cleared them, because a position names its cluster, and so each group read all of its history again. Log indexes and service time go on in the restored cluster, and a position that the backup holds was saved before its index.
So the restore only writes the new cluster's id into each. Accepting the old id instead would be wrong: a position that a consumer keeps itself may be past the backup, where the same indexes now mean other events.
