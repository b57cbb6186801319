package epoch

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
)

// Merge returns what several vouches ask together. Either may be nil. Their options differ only if the servers could not
// compare them. What the operator said with one then holds even if it was left out with another.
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

// Restate is Merge for a vouch that takes the place of an earlier one for the same server. Only the later options count.
func Restate(earlier, later *pb.Recovery) *pb.Recovery {
	return Merge(&pb.Recovery{Vouches: earlier.GetVouches(), TokenFloor: earlier.GetTokenFloor(), UnixMicro: earlier.GetUnixMicro(),
		KnownLeaseMs: earlier.GetKnownLeaseMs()}, later)
}

// Options gives what the operator has asked of a recovery, as the command's flags. Equal options give equal text.
func Options(r *pb.Recovery) string {
	text := "--retention drop"
	if r.GetKeepRetention() {
		text = "--retention keep"
	}
	var keys []string
	for _, id := range union(r.GetKeepKeys(), nil) {
		if id != 0 { // the caller's, in a cluster with no keys
			keys = append(keys, fmt.Sprint(id))
		}
	}
	if r.GetKeepAllKeys() {
		keys = []string{"all"}
	}
	if len(keys) > 0 {
		text += " --keep-keys " + strings.Join(keys, ",")
	}
	if r != nil && r.LongestLeaseMs != nil {
		text += fmt.Sprint(" --longest-lease ", time.Duration(r.GetLongestLeaseMs())*time.Millisecond)
	}
	if r.GetAbove() != 0 {
		text += fmt.Sprint(" --above ", r.GetAbove())
	}
	return text
}

func union(a, b []uint64) []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}
