# One S3 library

## The problem

We used minio-go for requests, and a part of Amazon's SDK to sign them again when the machine's clock was off. Three faults came from what lay between the two.
Keys that were not found were reported as "Access Denied". A store that refused a conditional write with status 400 took no backup. And 1.5 s of `503 SlowDown` failed a backup, a check and a prune.

## Options

| | minio-go 7.4.1 | Amazon's SDK |
| --- | --- | --- |
| A wrong clock | Signs with the machine's own, and cannot be given another. Keeping it meant writing a signer | Learns the store's time from any reply |
| The file of keys | Drops every error, and reads only small letters | Says what is wrong, and reads it as Amazon's command line does |
| A URL with no region | Asks the bucket | Needs one, so we take it from the store's refusal, in 25 lines |
| Size of the program | 42.3 MB | 47.3 MB. It starts as fast: 50 runs took 1.7 s with either |

We kept the SDK, without two of its defaults.

**Its chain of credentials** asks a metadata address when it finds no keys, and its configuration lets a variable choose another endpoint. So we call only its readers of the environment and of the file.

**Its retries** sleep by the real clock, and would multiply with ours, which folders need too. A store that says it is busy now gets ten tries over 16 s for any call but a client's single read, whose door can ask another server.
We first paused from the first refusal on. A test of reads showed that the three quick tries should stay quick, since one refusal is seldom an outage.

The newer checksums are off, since many stores know none of them. The bucket goes in the path, but for the three stores for which minio-go put it in the host's name.

## What was tried

The tests tagged `integration` pass against SeaweedFS, and the others against mocks. Amazon's S3, MinIO and Garage were not tried with the new library.
