package state

import (
	"slices"

	"github.com/driftproof/driftproof/internal/varint"
)

// An operator who accepts a loss may have read its list under an earlier leader. So the log has a digest of each list.
// See journal/bugs/dry-run-widens-the-consent-of-all-who-share-its-key.md.

// maxListedLosses bounds the digests. The last place is for a 0, which stands for all further ones.
const maxListedLosses = 64

// ListedLosses returns the digests of the lists that have been shown since a loss was last accepted. The caller must not change them.
func (m *Machine) ListedLosses() []uint64 { return m.listedLosses }

func (m *Machine) noteListedLoss(digest uint64) {
	if digest == 0 || len(m.listedLosses) == maxListedLosses || slices.Contains(m.listedLosses, digest) {
		return
	} else if len(m.listedLosses) == maxListedLosses-1 {
		digest = 0
	}
	m.listedLosses = append(slices.Clip(m.listedLosses), digest)
}

func (m *Machine) appendListedLosses(b []byte) []byte {
	return varint.Append(varint.Append(b, uint64(len(m.listedLosses))), m.listedLosses...)
}

func (m *Machine) readListedLosses(d *decoder) {
	for range d.upTo(maxListedLosses) {
		m.listedLosses = append(m.listedLosses, d.any())
	}
}
