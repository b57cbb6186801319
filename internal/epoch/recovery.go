package epoch

import (
	"slices"

	"github.com/driftproof/driftproof/internal/pb"
)

// Merge returns what several vouches ask together. Either may be nil. What the operator said with one of them holds
// even if it was left out with another.
func Merge(a, b *pb.Recovery) *pb.Recovery {
	if a == nil {
		return b
	} else if b == nil {
		return a
	}
	both := &pb.Recovery{
		Vouches:       union(a.GetVouches(), b.GetVouches()),
		TokenFloor:    max(a.GetTokenFloor(), b.GetTokenFloor()),
		Above:         max(a.GetAbove(), b.GetAbove()),
		UnixMicro:     max(a.GetUnixMicro(), b.GetUnixMicro()),
		KnownLeaseMs:  max(a.GetKnownLeaseMs(), b.GetKnownLeaseMs()),
		KeepKeys:      union(a.GetKeepKeys(), b.GetKeepKeys()),
		KeepAllKeys:   a.GetKeepAllKeys() || b.GetKeepAllKeys(),
		KeepRetention: a.GetKeepRetention() || b.GetKeepRetention(),
	}
	if a.LongestLeaseMs != nil || b.LongestLeaseMs != nil {
		both.LongestLeaseMs = new(max(a.GetLongestLeaseMs(), b.GetLongestLeaseMs()))
	}
	return both
}

func union(a, b []uint64) []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}
