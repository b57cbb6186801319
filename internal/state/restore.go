package state

import (
	"fmt"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/wire"
)

// These change the state outside the log. They are for a backup's, before a cluster is founded on it.

// TokenCeiling is above every token that this cluster has issued or will issue.
func (m *Machine) TokenCeiling() wire.Token { return m.floor + tokenSpan }

// Restored makes the state of a backup that of a new cluster. It ends every session, puts every later
// token above both floor and TokenCeiling, and forgets the old cluster's object storage.
func (m *Machine) Restored(floor wire.Token) error {
	floor = max(floor, m.TokenCeiling())
	if floor >= tokenLimit-tokenSpan {
		return fmt.Errorf("a token floor of %d leaves no room for tokens below 2^53", floor)
	}
	m.floor, m.archive, m.out = floor, nil, &Outcome{Quiet: true}
	for _, s := range m.sessions {
		if s != nil && !s.ended {
			m.endSession(s)
		}
	}
	m.reindex()
	m.finishEntry()
	return nil
}

// RestoreTrim deletes a stream's events below a number.
func (m *Machine) RestoreTrim(id wire.ShardID, before wire.Seq) { m.trim(id, before) }

// RestoreKey adds a key, unless the state has it.
func (m *Machine) RestoreKey(k *pb.Key) error {
	if _, known := m.keys.byHash[string(k.GetHash())]; known {
		return nil
	}
	if len(m.keys.all) >= maxKeys {
		return fmt.Errorf("the backup has the limit of %d keys, so no new admin key can be added", maxKeys)
	}
	m.keys.add(k)
	return nil
}
