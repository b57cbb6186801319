# Other languages

One `.proto` is served as HTTP/JSON and gRPC by Connect, through the door's own handlers. It was written before anything called it.
We then used it from Go, `curl` and Python's `grpcio`, and read it as a newcomer would.

## What was wrong

| Found | Why it mattered | Now |
| --- | --- | --- |
| An append with no `shard_id` meant shard 0 | Tokens and numbers both start at 1 in every shard, so a session that held shard 0 could write to the wrong stream | The field has presence, and is required |
| A session given without `opened` counted as ended | `CloseSession` answered "done" and closed nothing | Invalid |
| `Follow` retried for ever | A reader on a cut-off door saw silence and never moved | It fails after five tries |
| `curl -d` and a misspelt call got a bare 415 or 404 | No cause, no remedy | The message names the fix. So do those for unknown fields and text that is not base64 |
| JSON over 7 MiB got 429 | Generic clients retry that | Invalid, if the length is declared |
| 250 streams on an HTTP/2 connection | Long polls could make a client queue its renewals | 4,096 |
| The PostgreSQL example ignored SIGTERM while its stream was quiet | Its read ended only with the lease. The tests had passed; following the page by hand found it | It releases on shutdown, and that is tested |

The first six came from reading the code while writing the tests, not from failing runs.

## Speed

`go run ./internal/web/bench` times every interface. On a shared machine with a load average above 100, its times were too noisy to
quote, but the order was clear. Over JSON, 16 readers got a sixth of the Go client's rate of small events and under half of gRPC's.
`BenchmarkJSON` showed why, and writing pages directly (`internal/web/json.go`) fixed it:

| Coding one page | protojson | Direct |
| --- | --- | --- |
| 5,000 events of 200 B | 69,809 allocations, 12.9 MB, 48 to 63 ms | 1 allocation, 2.0 MB, 7 to 8 ms |
| One event of 1 MiB | 32 allocations, 4.2 MB, 10 to 12 ms | 1 allocation, 1.4 MB, 4 to 5 ms |

Two gaps remain. Each CLI call starts a process, and `--version` alone took about 60% of a small read's time. And unary calls can
overtake each other, so an HTTP client keeps one append in flight for each shard, where the Go client pipelines. A bidirectional
stream would close that gap for gRPC, at the price of a second append path; batching serves most users, so we did not build it.
That proved wrong: see [Many appends in one call](many-appends.md).

## The examples

The Python worker uses asyncio, so that a session's state needs no locks. It resends a renewal unchanged and counts from the first
copy, which is simpler than the Go client's new number for each try, and can only shorten its hold. A [package](python-client.md) has since replaced it. conda-forge has no type stubs
for `grpcio`, so one small file touches it and mypy takes that import as untyped.

In PostgreSQL the check is an `UPDATE`, for its row lock. That lock lets a frozen holder block its successor, hence the idle
transaction timeout. The test freezes a holder in both places: before the transaction the token refuses it, and inside it the
server rolls it back.
