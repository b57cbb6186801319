# Faults that a client cannot tell from ordinary use

These known issues were examined again, and stay open.

## An outdated answer of a source

A worker has stored `a b c`, and has seen the source drop them. The source then says that it has item 1 alone, and later that it begins at item 4. In one run the first answer came from a deposed leader,
whose item 1 is `a`. In the other the source began again with `v w x`, and dropped those too. Both runs give the same history, first number and end each time. Only the content of item 1 differs, and a cursor
of 128 bytes cannot hold a checksum for every item that an outdated server may show. Nor does waiting help, since a deposed leader can answer for any time, and a source can drop items at once.

Going on in both runs hides the loss of three items, so both are refused. Only the connector can do better, by passing on no answer that its source does not vouch for, as the NATS example does for a replica with no leader.

## A cursor that is the program's own number

In the trial, a worker reads the cursor `2`, and appends `z` with the cursor `3`. It makes the same calls whether its source is `a b z` or was created again as `x y z`. The program itself passes over `x` and `y`, and neither
the client nor the service ever sees them. A refusal would have to cover every cursor that a program makes, since the service does not interpret any.

## A handler that waits for ever

A handler that waits for a dead source makes the same calls as one whose source is quiet, which is none. A limit on idle time would move every quiet shard again and again, and could deal it to the same kind of worker.
Only the handler can tell, and it does so by returning an error.
