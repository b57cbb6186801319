# Models of the barrier, the halt and the first start

Three rules had each been read twice, and tested, but had no model. Each got one of about 100 lines, which takes Raft's results as given and so checks in a second or two.
Two of the three rules were wrong.

| Model | It checks that | Safe in | Rejected rules that fail | Found |
| --- | --- | --- | --- | --- |
| `barrier.pml` | A barrier of one round trip covers every earlier commit | 33,653 states | 5 | Nothing |
| `halt.pml` | A sound cluster never halts, and one that has gone back confirms nothing before it has asked | 429,560 states | 8 | [A second leader did not ask](bugs/next-leader-skips-the-inquiry.md) |
| `earlier.pml` | Two histories of version 3 never mix | Every start of three servers with four entries, and of five with three | 6 | [Three more ways in](bugs/history-of-version-3-passes-uncompared.md) |

The tests had missed both because each had one leader, or one shape of log. The halt's fault showed only because we copied a line into the model that looked like an optimisation: a follower that hears of a leader stops worrying.
Most of the faults in `earlier.go` showed while we wrote down what a start may look like, before Spin had run. Spin then refuted our first fix, and showed that another condition of it was not needed.

## What they leave out

- The barrier's model has fixed members, so it does not cover a barrier during a change of members.
- The halt's model has one node that knows better, and one loss.
- The first start is checked for one step only: what one server could take from another. It says nothing of progress, which tests cover.
