package state

import "github.com/cespare/xxhash/v2"

// DriftPPM returns the drift bound in parts per million, which is never zero.
func (m *Machine) DriftPPM() uint64 { return uint64(m.drift) } //nolint:gosec // it is at most maxDriftPPM

// KeyCount returns how many keys were ever created.
func (kr *keyring) KeyCount() int { return int(kr.lastKey()) }

// KeysDigest sums up the keys that were ever created, and so changes only with KeyCount.
func (kr *keyring) KeysDigest() uint64 {
	d := xxhash.New()
	for _, k := range kr.keys {
		_, _ = d.Write(k.GetHash())
	}
	return d.Sum64()
}
