# Trusting the archive

## A share that is not mounted

The leader created the archive's path on its own disk, uploaded there, read the run back, and dropped its copy. No other server found the object.

| Option | Catches |
| --- | --- |
| Never create the folder | A path inside the share, but not an empty mount point |
| Refuse the data folder's device | The mount point, but it also refuses servers that share one machine, and misses a wrong bucket |
| A marker file in the share | Nothing the first time: the first leader writes it wherever it is |
| Ask the other servers to open the object | All of these, and two servers with different buckets |

We do the first and the last. A majority must find the object before its name is committed, and again before any server drops its copy,
since the ledger may already name a misplaced object. A leader that still has such a run uploads it again. A server with no peers can only check
that an earlier object is there, so its first upload to an empty mount point goes unnoticed.

## One refused part

The S3 library's retries are off, since they do not use our clock. So one refused part began the upload again. A run of 4.4 GB has 263 parts,
and with one in ten refused it gets through once in 10^12 tries. Reading it back had the same fault: 2,100 reads with three
tries each all succeed one time in eight.

We now send the parts ourselves. Each request of a long job gets ten tries, the later ones with pauses from 25 ms to 1 s, so at that rate
about one upload in four million begins again. A client's single read keeps three tries, since its door can ask another server. A request that hangs gets three too.
If the reply that completes an upload is lost, the next try is told that there is no such upload, so we look for the object.

Against a mock that refuses every tenth part, an object of 12 parts now takes 13 requests. The tests tagged `integration` pass against SeaweedFS,
and driftlab's `storage-crashes` passes with the checks among servers.
