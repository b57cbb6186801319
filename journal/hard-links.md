# Files that have another hard link

## The problem

A server reuses blocks: it writes new runs and snapshots over removed ones, and new log segments over dropped ones, because
freeing blocks stalls the log's syncs. That took a file's only name in the folder for its only name anywhere.

The first release's `restore` linked one copy of each run into every server's folder. Each server then wrote its own new run over
the same blocks. With no fault at all, confirmed events were lost from all three servers in 3 tries of 20. An operator's `cp -al` makes the same kind of folder.

| Changed a file in place | How |
| --- | --- |
| The recycler | Wrote over a spare, and truncated a file in steps before removing it |
| The log | Appended to the active segment, wrote the last write again at each start, reused dropped segments, and extended the blank |
| `Create` | Opened an existing name with `O_TRUNC` |
| Unfinished runs and snapshots, and the witness | Went on being written after a link was made |

## Options

| Option | Verdict |
| --- | --- |
| Only stop `restore` from linking | Leaves the folders that it has already made, and `cp -al` |
| Stop reusing blocks | Brings back the 10 ms stalls, and the log is still written in place |
| Refuse to start on a linked file, or copy all such files at the start | Misses a link made while the server runs. Copying could need the whole history's space again |
| Count the links when a file is opened or reused | The active segment goes on changing in the other folder. It can come to name a later segment or snapshot that the other folder lacks |
| Fail a write to a linked file | Turns a harmless `cp -al` into a stopped server |
| **Count the links before every write, and copy the file first if it has another** | Chosen |

`disk.CopyOnWrite` wraps the whole data folder, so a writer that is added later is covered without knowing of it. The recycler and the
log also check before they reuse a file, and just unlink a shared one, so that no write waits for a copy of bytes that nobody needs.
Runs that are only read stay linked.

## What it costs

One `statx` for each write of the log and of the witness, and none for each event: 0.8 µs, beside 167 µs for a synced 4 KiB write
(`BenchmarkSyncedWrite`, on a busy machine). It asks for the link count alone, since reading a file's times makes newer kernels update them at the next write.

After a link is made, the active segment and the prepared one are each copied once, at up to 64 MiB, while a write waits. With no room for
the copy, the write fails as on any full disk, and is tried again.

## Details

- A link count does not show readers. If one server unlinks a shared run that it is still reading, the other sees a count of 1 and
  reuses it. So a shared file keeps a name in `spare/` until its last reader is done.
- A write that has already passed the check when the link is made still lands. For the other folder, that is a copy taken a moment later.
- The `lock` file is linked too, so a linked folder cannot be started while the original runs. That refusal stays: it would be a clone of a running server.
