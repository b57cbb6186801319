# A second reading of appends as datagrams

## Problem

[The protocol](append-datagrams.md) is our own, and so are its rules for sending again. An independent review read both, and then ran a Go client against real nodes through a relay
that lost, delayed, copied and redirected datagrams. Each of 33 cases read every event back. None was lost, stored twice or out of order, before the fixes or after.

## Faults

Each has a test that failed before its fix. The figures are from a shared machine, one run each.

| Fault | How it showed | Fix |
| --- | --- | --- |
| A client that closed then opened a path, since the end of its connection had set that timer | A socket and a goroutine were left after nearly every run | A client that has stopped wants no path |
| After the MTU had shrunk, a large append was sent for ever, because the answers to small ones paid off its losses | It waited for all 8 s of the fault. Now 0.14 s | Eight losses of one append close the path |
| Where only UDP to its door took 400 ms, a client left, and went back as soon as that door opened a path | 5 appends a second in place of 95, for as long as the fault lasted | A door that was left must open the path promptly |
| A busy client whose own door took no UDP stayed within another door's window of 8 KiB | 82,000 appends in 3 s. Now 1.8 million | After the quick tries, it uses its connection |
| A slot could be freed and used again before its packet left. The door counted one copy and released two, and held the slot from then on | By reading. A lost append in that slot was not sent again, which [stopped the whole client](bugs/lost-datagram-stops-all-of-a-clients-appends.md) | The count stops at zero |
| A lease that waited for room was woken only by a reply, and none need come | By reading | The path's timer wakes it |
| A worn path was replaced only at the connection's door, and used until another opened. After 2^32 packets a nonce would repeat | By reading | It is closed at once |
| A client in an overloaded crowd dialled only once a datagram had found a quicker door. If UDP had since been blocked, it never left a door that answered only probes | In virtual time, an append still waited after ten minutes | It leaves after 15 s with no other answer. That is longer than the default lease, which it may therefore still lose |
| [A barred node kept the secret of passes](bugs/barred-node-keeps-the-secret-of-passes.md) | By reading | A new secret |

## Suspicions that were wrong

- A client might go back and forth between a sound door and one that is slow both ways or cut off, and never dial. It left a slow door in 0.3 to 0.58 s, and one that was cut off from the leader in 0.57 to 0.66 s.
  One that could not reach a storage set took 3.9 to 4.2 s, against 3.3 to 3.6 s without UDP.
- Distance might cause probes. With round trips of 150 and 600 ms there was one datagram for each append, and at most two more in a run.
- The keys of a pass, a permit and a path are apart, as are the two directions' nonces. A key that only reads gets no permit. No run had more than 0.31 bytes of answers for a byte sent.

## The changed tests

Every test that changed along with this work was compared with its predecessor. Two had lost something.

| Test | What went | Now |
| --- | --- | --- |
| `TestAnEntryArrivesIfAllLinksAreSlow` | The entry that outlasts the leader's memory of having given way | It still arrives after 23 simulated minutes, but that run takes 45 s. So a test in `health` covers the rule |
| The door's bound on tiny events | It went with its mechanism, and nothing tested the cost of an event that replaced it | `TestEmptyEventsCountAndOtherAppendsPassThem`. The bound itself was looser: 2 million events for one sender, where it had been 65,536. The old bound and its test were later put back |

## The five assumptions

Each [argument](what-cannot-be-told.md) shows that two runs cannot be told apart. That is less than showing that no system could avoid the wrong result.

| Case | Verdict |
| --- | --- |
| Bundles whose verdicts are gone | Unavoidable, and the unsafe act is refused already |
| A source that brings back what it dropped | Unavoidable: the items are gone before any worker could act |
| A founder that is given only itself | Refusing a chosen id for a cluster of one would avoid it |
| A pipe's reader that dies | Refusing to save a position for a pipe would avoid it. That breaks only the scripts that use `--position-file` |
| A server of a history that version 3 gave up | Refusing a server with no entry to compare would avoid it, and would be as rare as that log is |
