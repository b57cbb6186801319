package wire

import "github.com/cespare/xxhash/v2"

// A Fingerprint says which batch an event came in. It is kept with the event, so that a repeat of the batch can be
// recognised however late it comes. The zero Fingerprint says that the batch is not known.
type Fingerprint struct {
	// Save is the number of the block's save, or 0 for a plain append.
	Save uint64
	// Sum covers an append's numbers and cursor, or all of a save. It has 28 bits, so that its varint takes 4 bytes.
	Sum uint32
}

// plainSum stands in where a sum would add nothing, since equal sums take no room in a run.
const plainSum = 1

func shortSum(sum uint64) uint32 { return max(uint32(sum>>36), plainSum+1) }

// AppendFingerprint returns that of the events of a plain append.
func AppendFingerprint(first Seq, count uint32, cursor []byte) Fingerprint {
	if count == 1 && len(cursor) == 0 {
		return Fingerprint{Sum: plainSum}
	}
	return Fingerprint{Sum: shortSum(Mix(Mix(xxhash.Sum64(cursor), uint64(first)), uint64(count)))}
}

// Fingerprint returns that of the events in one part of a save. Only the first part has the sum. A save with no
// sum is never compared, and so has none.
func (s *Save) Fingerprint(part int) Fingerprint {
	switch {
	case s.Sum == 0:
		return Fingerprint{}
	case part > 0:
		return Fingerprint{s.Number, plainSum}
	}
	return Fingerprint{s.Number, shortSum(s.Sum)}
}

// Known reports whether the event's batch is known.
func (f Fingerprint) Known() bool { return f.Sum != 0 }

// Contradicts reports whether two fingerprints are known to be of different batches.
func (f Fingerprint) Contradicts(o Fingerprint) bool { return f != o && f.Known() && o.Known() }
