package driftproof

import (
	"context"

	"github.com/driftproof/driftproof/internal/pb"
)

// KeyLimits hold an API key in check. A nil field leaves the limit as it is, or for a new key at its default.
type KeyLimits struct {
	// BytesPerSecond is how fast the key may append and publish through each door. Beyond that its writers wait, and keep
	// their leases. The default is 0, which means no limit.
	BytesPerSecond *uint64
	// MaxStreams is how many streams the key may ever create by acquiring new names. The default is 10 million.
	MaxStreams *uint64
}

func (l KeyLimits) message() *pb.KeyLimits {
	if l == (KeyLimits{}) {
		return nil
	}
	return &pb.KeyLimits{BytesPerSecond: l.BytesPerSecond, MaxStreams: l.MaxStreams}
}

func keyLimitsOf(l *pb.KeyLimits) KeyLimits {
	if l == nil {
		return KeyLimits{}
	}
	return KeyLimits{l.BytesPerSecond, l.MaxStreams}
}

// LimitKey changes a key's limits, also on its open connections. It takes an admin key with no prefix.
func (a Admin) LimitKey(ctx context.Context, id uint64, limits KeyLimits) error {
	return a.do(ctx, &pb.Request{Body: &pb.Request_LimitKey{LimitKey: &pb.LimitKeyRequest{Id: id, Limits: limits.message()}}})
}
