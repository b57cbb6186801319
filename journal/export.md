# Exporting a group

## Problem

Nothing carried events to Kafka or a warehouse. The obvious copier wrote a file for each page, since a page's position is saved when the next is asked for: 1,696 files in 20 s.

## Exactly once in files

| Option | Verdict |
| --- | --- |
| Write the file, and then save the position in the group | A kill between the two repeats a file |
| Save the position, and then write the file | A kill loses one |
| Name a file by its first position, and overwrite it | A paused copy ends its file elsewhere, and replaces one that a later file follows |
| Name a file by the token, and list the valid ones in a manifest | Right, but readers that take every file would get the orphans |
| **Number the files, put the end position in the footer, and let only one writer create a name** | Chosen. One step stores both the events and the position, and no token is needed: whichever copy wins has written a right file |

A writer reads the footer back to learn whether it won. A bucket that ignores the condition would break this in silence, so each start writes one name twice, and refuses the store if both writes succeed.

A new holder could list the files to find the last, but a year has 100,000 for each share, and a warehouse deletes those that it has loaded. So a bookmark names a recent one, and the holder goes on from there.

## A place belongs to one export

Release 0.7.0 took whatever it could not find for new. A bare mount point, a proxy's 404 and another group's folder each made it begin again.

| Option | Verdict |
| --- | --- |
| One mark at the top, with the cluster and the group | The manual has let users delete every old file but the bookmarks, so their jobs would delete it |
| A flag alone | It stays in the service's command line, and then guards nothing |
| **The owner in each bookmark, all written before the first event. An empty place needs the flag, and a group that has been neither read nor moved** | Chosen. No share is ever new by default. A flag that was left in does harm only while the group has no saved position, as after a recovery to before its first |

A restore keeps positions valid, so the export could go on in the same place if its files end before the fork. It does not, since a trial restore could then write its own history there.

## Conditions

| For | Option | Verdict |
| --- | --- | --- |
| Large files | Test an upload in parts too, and refuse a store that fails | It shuts out Ceph 16, and unfinished uploads need a collector |
| | **One request for each file** | Chosen. Ceph, MinIO and SeaweedFS kept the first file through a pause in the middle of one |
| The bookmark | A new name for each, and a listing to find the highest | Users' jobs keep only the old name, and a listing of a folder can miss both the old and the new |
| | **`If-Match`, and in a folder deleting the other writers' temporary files** | Chosen. A tag is tried with its quotes and then without, which Ceph 16 is reported to need |

## Page indexes

The library wrote a false index for the payloads. To let it write their bounds puts whole payloads into the footer, and by its source it still gives too low a bound for one that begins with 16 bytes of 0xff.
To drop only that column's index from the footer satisfied Spark. But parquet-go's own reader assumes that the indexes are adjacent, and panicked on a file with two row groups. So the footer names none.

## The history of a record

| Option | Verdict |
| --- | --- |
| The epoch in which the record is sent, or the share's token | The group's position goes back too, so events from before the fork would come again as new |
| The epoch's id | Like the token floor below, it rests on knowing the fork |
| A higher token for an inbox's events after a recovery | Readers would need no change, but the token is in the bytes that are stored before apply |
| The token floor of the epoch in which the event was stored, with a reader that drops whatever is not above the last | Built first, and wrong. A reader lost 100 events that a second restore brought back, 100 whose fork a halt had only guessed, and 40 that an old copy sent with no epoch |
| The same, compared only within an epoch | It mends the first of those, but no epoch can mend the second: the export may send such events before the cluster knows of the fork |
| **The sum of the log's lineage at the event, with a reader that drops only what it has taken** | Chosen. Logs part only where a leader begins, so the sum differs without anyone knowing of a fork. An event keeps its sum through recoveries and restores |

The wrong guess was that histories have an order. They form a tree, and a seek can also bring lower numbers that a reader has never had. So the rule now needs proof of a repeat, and every doubt gives a duplicate.
The state remembers 8,192 marks, two for each leader. An older event gets the oldest sum that is left, which still stands for a log that has it. Two histories are confused only if their sums of 32 bits collide, or if a leader's memory goes back with its disk.

## Kafka's partition

By the subject, one parcel stays in one partition, and a stream is spread over all. By the stream, both stay together unless a parcel changes its shard. Only the second keeps a stream's order, so the key does not choose the partition.
The library refuses an oversized record alone, and would send the later ones, so the exporter checks the size first.

## Speed

One copy on two cores of a busy machine caught up on 4 million events of 190 bytes in 16 streams and four shares, once for each output.

| To | Seconds | CPU for an event | Checked by |
| --- | --- | --- | --- |
| Parquet in a folder in memory | About 6 | 2.2 µs | DuckDB 1.5.1 counted 4 million, all distinct |
| kfake on the same machine | About 6 | 1.8 µs | kcat 1.7.1 read 4 million distinct headers |

Release 0.8.0 added two headers and allows one request in flight. These figures are from when one of those was still the epoch. A copy caught up on 2 million events of 190 bytes, with three servers and kfake on the same four cores. The releases ran in turn, three times each, and the seconds include the start.

| To | Release | Seconds | The copy's CPU for an event | The servers' |
| --- | --- | --- | --- | --- |
| kfake | 0.7.0 | 3.2, 3.4, 3.3 | 2.1 to 2.3 µs | 2.2 to 2.4 µs |
| | 0.8.0 | 3.7, 4.8, 4.7 | 2.7 to 2.8 µs | 2.6 to 3.2 µs |
| Parquet in a folder | 0.7.0 | 2.8, 2.8, 3.4 | 1.2 to 2.5 µs | 1.9 to 2.3 µs |
| | 0.8.0 | 3.0, 3.2, 3.2 | 1.2 to 1.4 µs | 2.1 to 2.3 µs |

The change from the epoch to the history was timed with one share and kfake, three times each in turn, on a busy machine. A thousand events took 0.45 to 0.47 s either way. A million took 4.0, 3.1 and 3.5 s before, and 3.4, 4.6 and 3.9 s after.
The servers used 2.6 to 4.3 s of CPU before, and 2.4 to 5.3 s after, so these runs are too noisy to show the cost.

Each of the table's rates is over twice the 200,000 a second that a copy must do, so nothing was tuned. Neither Debian nor conda-forge has a real broker. The mock broker of librdkafka 2.0.2 is no substitute, since franz-go cannot read its first answer.
