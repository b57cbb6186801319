# The race detector in CI

## The problem

CI had never run it, though a door, a replica and a storage node each share state among many goroutines. All of CI must stay under 20 minutes.

## What a first run showed

On a busy machine, with `-short`, it made the tests about five to ten times slower: `door` took 49 s in place of 4, and `storage` 282 s in place of 50. The pure packages `state` and `consensus` had not
finished after three and five minutes, and have next to no goroutines to watch.

It found two races. One was in a test of `storage`, which read its harness from a second goroutine. The other was [in the leader's status](bugs/status-changes-views-that-a-late-call-reads.md),
and showed only with whole nodes, in the tests of `server`. Those took ten minutes, and several of them timed out with no race. Sixteen seeds of the simulation took 14 minutes of CPU, and found nothing.

## What was chosen

| Question | Choice | The other option, and why not |
| --- | --- | --- |
| Which packages? | Those with goroutines: the doors, the network, the client, the replica and the storage node. Two tests of `server` add whole nodes | All of them. The pure ones take longest, and have the least to find |
| What fails the stage? | Only a report of the detector, a package that does not end in ten minutes, or code that does not build | Any failed test. The same tests have passed at full speed a stage earlier, and one that waits a minute for something can miss it at a tenth of the speed |
| How are reports found? | In files, through `GORACE=log_path` | By the tests' exit codes, which miss a race in a node that a test runs as a child process and then kills |

The tests that crash a storage node at every step are left out. The three took over a minute each, and run the same code as the others.

On 11 cores that other work overloaded several times over, the stage took five minutes, and `storage` reached its limit of three. Such a package then passed, and so would one that hung.
The limit is now ten minutes, and reaching it fails the stage.
