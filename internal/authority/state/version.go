package state

import (
	"errors"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// Version returns the cluster's version. A program must apply nothing more to a machine whose version it does not support.
func (m *Machine) Version() uint8 { return m.version }

// BeginAt gives the first state of a new or restored cluster its version, so that its log has no entry under earlier rules.
func (m *Machine) BeginAt(v uint8) {
	m.beginRules(v)
	m.version = max(m.version, v)
}

// beginRules readies the state for the rules of a later version.
func (m *Machine) beginRules(v uint8) {
	m.doubtUnsummed(v)
	m.beginWaiting(v)
	m.doubtEarlyGroups(v)
	m.beginListing(v)
}

// parse reads an entry and its commands. A malformed one has neither a kind nor commands. The error is for one
// that has anything which the cluster's version does not know.
func (m *Machine) parse(entry []byte) (wire.Entry, []*pb.Request, error) {
	e, err := wire.ParseEntry(entry)
	if errors.Is(err, wire.ErrVersion) {
		return e, nil, err
	}
	commands, err := e.Check(m.version)
	return e, commands, err
}

// setVersion raises the cluster's version. The leader has checked that every node supports it.
func (m *Machine) setVersion(to *pb.ClusterVersion) {
	if v := wire.ClusterVersion(to.GetVersion()); v > m.version {
		m.beginNotingFormer(v)
		m.beginRules(v)
		m.version, m.out.Raised = v, to
	}
}
