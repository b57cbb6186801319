package query

import (
	"crypto/sha256"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/prefix"
)

// prefixSum stands for a prefix and a subject in a position. For a partial prefix alone it is what release 0.2.0 wrote, where all were partial.
func prefixSum(p prefix.Prefix, subject string) [8]byte {
	text := []byte(p.Stem)
	if p.Whole {
		text = append(text, 0) // no name has this byte
	}
	if subject != "" {
		text = append(append(text, 1), subject...) // nor this one
	}
	sum := sha256.Sum256(text)
	return [8]byte(sum[:])
}

// resumedPrefix returns the prefix that a feed goes on with. A position that was saved for every name that starts
// with "dock" keeps that reach under the prefix "dock", so that a reader skips nothing across the upgrade.
// One whose reader asked for "dock*" does not.
func resumedPrefix(req *pb.FeedRequest) string {
	partial := prefix.Partial(req.GetPrefix())
	saved := position{positionHead: positionHead{Prefix: prefixSum(partial, "")}} // version 1 does not say, and so leaves this
	if prefix.Parse(req.GetPrefix()).Whole && saved.read(req.GetPosition()) == nil && saved.Prefix == prefixSum(partial, "") && !saved.OwnPrefix {
		return partial.String()
	}
	return req.GetPrefix()
}
