// Package driftproof is the Go client of Driftproof: fenced leases on shards, and appends that are
// stored once and in order, even when a shard changes owner.
//
// [Dial] connects. [Client.Work] runs a handler for each shard that a pool deals to this worker,
// and [Client.Acquire] takes one shard by name. Either gives a [Lease], under which
// [Lease.Append] stores events and returns their number. [Client.Read] and [Client.Feed] read
// them back.
//
// The client renews, retries, resends and changes server by itself. An error from an append is
// final, and matches either [ErrNotStored] or [ErrOutcomeUnknown].
//
// A process with too many leases for a goroutine each uses [Client.NewSession] with [Hooks].
//
// Every type is safe for concurrent use.
package driftproof

// Seq is an event's number in its stream. Numbers start at 1 and have no gaps.
type Seq uint64

// Token is a fencing token. Each grant of a shard has a higher one than the last, and all are
// below 2^53.
type Token uint64
