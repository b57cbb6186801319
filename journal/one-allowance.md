# One allowance, and a worker with no connection

## The problem

A late answer made a Go client probe, copy and dial, and those made answers later. With all nodes on one core, 12,000 workers could collapse with no
fault. [The simulation](storm-simulation.md) showed two loops: dials after a fault, and renewals on TLS connections without one. Each earlier fix had
added a rule, until `holder.Core` had five ways to judge whether its door was overloaded, and the sender and the failover read each other's fields.

## The design

- **Package `chooser` judges the door.** It knows no lease or append, and `holder/doors.go` is all that joins it to them.
- **A path carries a session's calls and notices.** A renewal has a fixed layout, and goes with an append if one comes in the last sixteenth of its gap.
- **Each way is judged by its own answers.** A late append on the path no longer probes the connection.
- **A client leaves a door that is silent or has no leader,** by asking another for a path. It replaces its connection at leisure, at the door that
  gave the path, or at once for what no path carries.
- **A late renewal is followed by a new one,** which is also copied past the door.
- **One allowance of 12 pays for it all.** A probe or a copy costs one, and a path or a dial two. A prompt answer earns one.
