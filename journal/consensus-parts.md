# Splitting the consensus core

`consensus.Core` had about 160 methods. Its state was already grouped by job, but any method could belong to any job, and the names
had to say which: `tickCensus`, `tickElection`, `tickRepair`. Several names were private words.

| Option | Verdict |
| --- | --- |
| A package for each job | The jobs share the log, the term and the outbox, so most of the Core would be exported |
| Layers that call one way | Raft's changes of role call back into elections and leading, so every layer would need callbacks |
| Types that embed the Core | Every method stays reachable from every type, so nothing is gained |
| **Each job's type gets its methods, and is passed the Core if it needs it** | A signature shows whether a method reaches beyond its own state |

The Core keeps 90 methods: its public calls, driving Raft, leading, membership and status. `churn`, `lag` and `catchUp` need nothing of it.
The census, elections and repair still reach into it freely, which is the limit of this change.

The exact simulation is the check that behaviour did not change: its full traces for 40 seeds are the same, byte for byte, before and after.
