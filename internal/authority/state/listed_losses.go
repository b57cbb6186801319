package state

import (
	"slices"

	"github.com/driftproof/driftproof/internal/varint"
)

// An operator who accepts a loss may have read its list under an earlier leader. So the log has a digest of each list.
// See journal/bugs/dry-run-widens-the-consent-of-all-who-share-its-key.md.

// maxListedLosses bounds the digests. The last place is for a 0, which stands for all further ones.
const maxListedLosses = 64

type lossLists struct {
	// listedLosses is replaced, and never changed in place.
	listedLosses []uint64
}

// ListedLosses returns the digests of the lists that have been shown since a loss was last accepted. The caller must not change them.
func (ll *lossLists) ListedLosses() []uint64 { return ll.listedLosses }

func (ll *lossLists) noteListedLoss(digest uint64) {
	if digest == 0 || len(ll.listedLosses) == maxListedLosses || slices.Contains(ll.listedLosses, digest) {
		return
	} else if len(ll.listedLosses) == maxListedLosses-1 {
		digest = 0
	}
	ll.listedLosses = append(slices.Clip(ll.listedLosses), digest)
}

func (ll *lossLists) appendListedLosses(b []byte) []byte {
	return varint.Append(varint.Append(b, uint64(len(ll.listedLosses))), ll.listedLosses...)
}

func (ld *loader) readListedLosses() {
	for range ld.from.upTo(maxListedLosses) {
		ld.listedLosses = append(ld.listedLosses, ld.from.any())
	}
}
