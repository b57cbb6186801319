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

A writer reads the footer back to learn whether it won. A bucket that ignores the condition would break this in silence, so each start writes one name twice, and refuses the store if the second write shows.

A new holder could list the files to find the last, but a year has 100,000 for each share, and a warehouse deletes those that it has loaded. So a bookmark names a recent one, and the holder goes on from there.

## Kafka's partition

By the subject, one parcel stays in one partition, and a stream is spread over all. By the stream, both stay together unless a parcel changes its shard. Only the second keeps a stream's order, so the key does not choose the partition.
The library refuses an oversized record alone, and would send the later ones, so the exporter checks the size first.

## Speed

One copy on two cores of a busy machine caught up on 4 million events of 190 bytes in 16 streams and four shares, once for each output.

| To | Seconds | CPU for an event | Checked by |
| --- | --- | --- | --- |
| Parquet in a folder in memory | About 6 | 2.2 µs | DuckDB 1.5.1 counted 4 million, all distinct |
| kfake on the same machine | About 6 | 1.8 µs | kcat 1.7.1 read 4 million distinct headers |

That is over three times the 200,000 a second that a copy must do, so nothing was tuned. Neither Debian nor conda-forge has a real broker. The mock broker of librdkafka 2.0.2 is no substitute, since franz-go cannot read its first answer.
