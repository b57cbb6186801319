// Package wire defines the numbers, limits and byte layouts that clients, doors, servers and the
// log share. Everything is little-endian. No input makes a parser here panic.
package wire

import (
	"fmt"
	"time"
)

// ShardID is a shard's dense number, from 0. The state machine gives it out and never reuses it.
type ShardID uint32

// Token is a fencing token. Each grant of a shard has a higher one than the last, and all are below 2^53.
type Token uint64

// Seq is an event's number in its stream, from 1.
type Seq uint64

// Secret is the random half of a session's identity.
type Secret uint64

// Range says that a token has ended, having stored the numbers from First up to, not including, End.
type Range struct {
	Shard      ShardID
	Token      Token
	First, End Seq
	// Saves is the number of its last save. First equals End if it stored nothing else.
	Saves uint64
	// Index is the log entry that ended it, or a later one of the same run. It is zero where that is not kept.
	Index uint64
}

// The limits that users see.
const (
	MaxEventBytes    = 1 << 20
	MaxAppendBytes   = 4 << 20
	MaxAppendEvents  = 1 << 16
	MaxNameBytes     = 255
	MaxCursorBytes   = 128
	MaxShardsPerCall = 4096 // in one acquire, release or settle request; clients split longer lists
	MinLease         = time.Second
	MaxLease         = time.Hour
	// MaxWait caps how long a server holds a query that asked to wait.
	MaxWait = 30 * time.Second
)

// CheckLongestLease says why an operator's word on the longest lease cannot be true.
func CheckLongestLease(d time.Duration) error {
	if d < 0 || d > MaxLease {
		return fmt.Errorf("the longest lease is from 0s to %v, and not %v", MaxLease, d)
	}
	return nil
}

// CheckName says why a shard, pool, key or worker cannot have this name.
func CheckName(name string) error {
	switch {
	case name == "":
		return fmt.Errorf("a name cannot be empty")
	case len(name) > MaxNameBytes:
		return fmt.Errorf("a name is at most %d bytes, and this one has %d", MaxNameBytes, len(name))
	}
	return checkText("name", name)
}

// CheckAppend says which limit an append is past, if any.
func CheckAppend(cursor []byte, events [][]byte) error {
	total := 0
	for _, e := range events {
		if len(e) > MaxEventBytes {
			return errEventSize(len(e))
		}
		total += len(e)
	}
	return checkBatch(len(cursor), len(events), total)
}

func errEventSize(n int) error {
	return fmt.Errorf("an event is at most %d bytes (1 MiB), and this one has %d", MaxEventBytes, n)
}

func checkBatch(cursor, events, total int) error {
	switch {
	case events < 1 || events > MaxAppendEvents:
		return fmt.Errorf("an append holds 1 to %d events, and this one has %d", MaxAppendEvents, events)
	case total > MaxAppendBytes:
		return fmt.Errorf("an append is at most %d bytes (4 MiB), and this one has %d", MaxAppendBytes, total)
	case cursor > MaxCursorBytes:
		return fmt.Errorf("a cursor is at most %d bytes, and this one has %d", MaxCursorBytes, cursor)
	}
	return nil
}

// LongestPostponement is the longest that a client waits out a refusal's RetryAfterMs without asking again.
const LongestPostponement = 30 * time.Second
