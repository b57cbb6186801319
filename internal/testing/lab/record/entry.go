package record

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"math"
	"slices"
	"time"
)

// Lease names a grant within one record: the grants before it, counted.
type Lease uint32

// Grant is a lease as a worker got it.
type Grant struct {
	Shard       uint32 // its index in the pool
	Worker      uint32 // its index in the fleet
	Token, Next uint64
	Cursor      []byte
	Held        bool // Held() was true just before the entry's time
}

// Outcome is the client's answer to an append. A lease's appends are answered in the order in
// which they were made, and hold the source's events from the grant's cursor on, so the record
// need not say which events an answer is about.
type Outcome uint8

// The outcomes.
const (
	Stored    Outcome = iota
	NotStored         // the lease ended first
	Unknown           // the client was closed before it could find out
	outcomes
)

// Answer is the result of one append.
type Answer struct {
	Lease   Lease
	Outcome Outcome
	First   uint64 // Stored: the first event's number
	Events  uint64
}

// End says how a lease ended.
type End uint8

// The ends. A lease whose process died has none.
const (
	Released End = iota + 1 // the pool recalled it
	ShutDown                // released because the worker is stopping
	Lost
)

// Note is an entry that is rare enough to be kept as JSON. One field is set.
type Note struct {
	Read      *Read      `json:",omitempty"`
	Probe     *Probe     `json:",omitempty"`
	Durations *Durations `json:",omitempty"`
	// SuspendedSince is when a suspension of one worker began. The note's time is when it ended.
	SuspendedSince Time `json:",omitempty"`
	// Violation is a broken promise that the process saw by itself.
	Violation string `json:",omitempty"`
}

// parseNote refuses durations that no Histogram could have given.
func parseNote(text []byte) (n Note, err error) {
	if err := json.Unmarshal(text, &n); err != nil || n.Durations == nil {
		return n, err
	}
	outOfRange := func(c [2]int64) bool { return c[0] < 0 || c[0] > int64(bucket(math.MaxInt64)) }
	if n.Durations.Metric >= Metrics || slices.ContainsFunc(n.Durations.Counts, outOfRange) {
		return n, errors.New("a note has an unknown metric or bucket")
	}
	return n, nil
}

// Read is what a reader saw of a stream. The reader has checked the events; the checker compares
// the rest with what was confirmed and with what the stream holds in the end.
type Read struct {
	Shard uint32
	// Began is before the request was made. It is 0 if the reader did not read to the end.
	Began Time   `json:",omitempty"`
	Last  uint64 // the last event's number, or 0 if there was none
	Token uint64 // the last event's
}

// Metric names a figure that a process measures by itself.
type Metric uint8

// The metrics.
const (
	GeneratorLag Metric = iota
	TailLag
	FeedLag
	HistoryRead
	GroupLag
	Erasure
	PrefixFeed
	FeedDelay
	SubjectRead
	SubjectChecked // those of SubjectRead that were answered
	Metrics        // how many there are
)

// BySecond reports whether the timeline shows the metric, so that the times of its notes matter.
func (m Metric) BySecond() bool { return m == FeedLag || m == GroupLag }

// Durations are a metric's measurements since its previous note.
type Durations struct {
	Metric Metric
	Counts [][2]int64 // bucket and count
	Max    time.Duration
}

// Drain returns the histogram's contents, or nil if there are none, and empties it.
func (h *Histogram) Drain(m Metric) *Durations {
	d := &Durations{Metric: m, Max: h.Max}
	for b, n := range h.Counts {
		if n > 0 {
			d.Counts = append(d.Counts, [2]int64{int64(b), n})
		}
	}
	if d.Counts == nil {
		return nil
	}
	*h = Histogram{Counts: h.Counts[:0]}
	return d
}

// AddAll adds what Drain returned.
func (h *Histogram) AddAll(d *Durations) {
	for _, c := range d.Counts {
		h.grow(int(c[0]) + 1)
		h.Counts[c[0]] += c[1]
	}
	h.Max = max(h.Max, d.Max)
}

// Call is what a probe asked for.
type Call string

// The calls that are noted. Releases and refused acquires change nothing that is promised.
const (
	CallAcquire Call = "acquire"
	CallAppend  Call = "append"
	CallRead    Call = "read"
	CallRevoke  Call = "revoke"
	CallEnd     Call = "end"  // a look at where the stream ends
	CallHeld    Call = "held" // all the calls of Held() on one lease
)

// Probe is one call on a small, contended shard. The note's time is when it returned. An append is
// also noted before it is made, with the outcome Unknown, in case its process dies.
type Probe struct {
	Shard   string
	Call    Call
	Began   Time
	Outcome Outcome `json:",omitempty"` // of an append
	Token   uint64  `json:",omitempty"` // of the lease
	// Seq is the next number for an acquire, the number given to an append, and the count of events for a read or an end.
	Seq uint64 `json:",omitempty"`
	// More counts the events of an append after the first.
	More uint64 `json:",omitempty"`
	// Data is the cursor for an acquire, and both event and cursor for an append. It is never repeated.
	Data string `json:",omitempty"`
	// Digest is the Chain of all events that a read returned.
	Digest uint64 `json:",omitempty"`
	// HeldFrom and HeldUntil say that Held() was true at some instant before the first, and at one
	// after the second.
	HeldFrom, HeldUntil Time `json:",omitempty"`
}

// Chain extends the digest of a stream by one event. An empty stream's digest is 0.
func Chain(digest, seq, token uint64, data []byte) uint64 {
	h := fnv.New64a()
	fmt.Fprintf(h, "%d %d %d %s", digest, seq, token, data)
	return h.Sum64()
}

// The kinds of entry. An answer's kind is kindAnswer plus its outcome.
const (
	kindGrant = iota + 1
	kindHeld
	kindEnd
	kindNote
	kindAnswer
)
