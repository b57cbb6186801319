package wire

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/varint"
)

// Blocked says for how many beats a door has been unable to get bundles stored, by set. It leaves out the other sets.
//
// It follows a LinkProbe, as a zero byte and then pairs of uvarints.
type Blocked map[SetID]int

const linkProbeSize = 24

// AppendTo appends it to the body of a LinkProbe.
func (s Blocked) AppendTo(b []byte) []byte {
	b = append(b, 0)
	for set, beats := range s {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(set)), uint64(beats))
	}
	return b
}

// ParseBlocked reads it from the body of a LinkProbe. It returns nil if the door has not said.
func ParseBlocked(probe []byte) Blocked {
	if len(probe) <= linkProbeSize || probe[linkProbeSize] != 0 {
		return nil
	}
	s := Blocked{}
	for r := (varint.Reader{Rest: probe[linkProbeSize+1:]}); len(r.Rest) > 0; {
		set, beats := r.Next(), r.Next()
		if r.Bad || set > math.MaxUint16 {
			return nil
		}
		s[SetID(set)] = int(min(beats, math.MaxInt32))
	}
	return s
}

// A door's clients are sent away once it has been blocked for BlockedBeats, or for LeftBehindBeats while another door keeps storing on that set.
const (
	BlockedBeats    = int(3 * time.Second / Beat)
	LeftBehindBeats = 3
)

// Lasting returns the sets that have been blocked for at least so many beats, in order.
func (s Blocked) Lasting(beats int) []SetID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s)), func(set SetID) bool { return s[set] < beats })
}

// Less takes off the time that a door's distance explains.
func (s Blocked) Less(distance time.Duration) Blocked {
	rest := Blocked{}
	for _, set := range s.Lasting(int(distance/Beat) + 1) {
		rest[set] = s[set] - int(distance/Beat)
	}
	return rest
}
