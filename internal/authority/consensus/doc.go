// Package consensus replicates one log over a group of servers, with go.etcd.io/raft.
//
// It has three parts. A Core makes every decision, and has no goroutine, clock, disk or socket.
// A Disk performs the jobs that a Core hands out, synchronously. A Node runs the two with
// goroutines and connections. A simulation drives the first two directly.
//
// The Core itself passes messages to Raft, leads, and changes the members. Each other job has a type that
// owns its state, and is given the Core where it needs the log or the network. These add to Raft what a
// service needs when its servers fail:
//
//	verdict.go                        the witness and the record say, at the start, whether the disk may have gone back
//	trust.go, recovery.go             a server whose disk is in doubt neither votes nor counts
//	vouch.go, history.go              an operator's word for a disk begins a new epoch
//	incarnation.go                    of two machines that have run as one server, only the later counts
//	repair.go                         damaged entries and snapshots are fetched from a peer
//	election.go                       staggered elections, at once when the leader's connection closes
//	churn.go                          an overloaded cluster tolerates longer silences
//	speed.go, progress.go             servers time each other, and a leader its commits
//	handover.go                       a leader gives way when package health says so
//	time.go                           timers that survive pauses, steps and frozen clocks
//	membership.go                     members join as learners, and their addresses travel in the log
package consensus
