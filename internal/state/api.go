// Package state is the replicated state machine: log entries in, results out.
package state

import (
	"errors"
	"io"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/wire"
)

// Machine is the state. This file only fixes the API; the bodies follow.
type Machine struct{}

// Outcome is what one entry did.
type Outcome struct {
	Quiet     bool
	Bundle    wire.Bundle
	Statuses  []wire.Status
	Responses []*pb.Response
	Notices   []wire.Notice
	Ended     []wire.Range
	Owners    bool
}

// Stats are the machine's gauges and counters.
type Stats struct {
	Index       uint64 // of the last entry applied
	ServiceTime time.Duration
	Drift       float64 // the bound, such as 0.1

	Sessions, Overdue, OddClocks int
	Shards, Held, Waiters, Pools int
	InGrace                      bool

	Grants, Revokes, Expired, Appends, Fenced, Events uint64
}

// ClockRate is a worker's clock as measured against service time.
type ClockRate struct {
	Worker string
	Rate   float64 // 1 is in step
}

// Snapshot is an open snapshot.
type Snapshot struct{}

var errStub = errors.New("state: not built yet")

func New(*pb.Genesis) *Machine                                  { return &Machine{} }
func Load(io.Reader) (*Machine, error)                          { return nil, errStub }
func Digest(io.Reader) ([32]byte, error)                        { return [32]byte{}, errStub }
func (m *Machine) Apply(uint64, []byte, *Outcome) error         { return nil }
func (m *Machine) HasWork() bool                                { return false }
func (m *Machine) ServiceTime() time.Duration                   { return 0 }
func (m *Machine) Stats() Stats                                 { return Stats{} }
func (m *Machine) ClockRates() []ClockRate                      { return nil }
func (m *Machine) Unacked() []wire.Notice                       { return nil }
func (m *Machine) Query(*pb.Request) *pb.Response               { return pb.Failure(errStub) }
func (m *Machine) Authorize(uint64, pb.Role, string) error      { return nil }
func (m *Machine) Lookup(string) (wire.ShardID, bool)           { return 0, false }
func (m *Machine) AppendName(dst []byte, _ wire.ShardID) []byte { return dst }
func (m *Machine) Bounds(wire.ShardID) (first, next wire.Seq)   { return 1, 1 }
func (m *Machine) Shards() int                                  { return 0 }
func (m *Machine) Retention(wire.ShardID) *pb.RetentionRule     { return nil }
func (m *Machine) Archived() []*pb.ArchivedRun                  { return nil }
func (m *Machine) Restored(wire.Token)                          {}
func (m *Machine) TokenCeiling() wire.Token                     { return 0 }
func (m *Machine) BeginSnapshot() *Snapshot                     { return &Snapshot{} }
func (s *Snapshot) Next(buf []byte) (chunk []byte, done bool)   { return buf[:0], true }
func (s *Snapshot) Abort()                                      {}
func (m *Machine) Settle(wire.ShardID, wire.Token) (ended bool, end wire.Seq, older bool) {
	return false, 0, false
}
