package driftproof

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// VouchOptions say what a recovery may take over from a log that has perhaps lost its end. Every vouch must have
// the same. Until enough servers can elect a leader, a second vouch for a server replaces the options of its first.
type VouchOptions struct {
	// KeepKeys are the ids of the API keys that stay valid, besides the caller's. Without KeepAllKeys, all others are
	// revoked, as they may have been in the lost part.
	KeepKeys    []uint64
	KeepAllKeys bool
	// KeepRetention keeps the retention rules. Otherwise they are removed, as they may have been in the lost part.
	KeepRetention bool
	// LongestLease is the longest lease that any worker may still believe in. No session is opened until it has run out.
	// With nil it is an hour if any server is down or has rebooted, and otherwise the longest that they know of. Reopen shortens it.
	LongestLease *time.Duration
	// Above is a token that every later one must exceed. It is needed only if the servers' clocks are behind.
	Above Token
}

// Vouch is VouchWith with the zero options, which keep no other key and no retention rule.
func (a Admin) Vouch(ctx context.Context, id uint64) error {
	return a.VouchWith(ctx, id, VouchOptions{})
}

// VouchWith lets the cluster do without whatever an unsure server's disk has lost, which may be confirmed appends.
// Once enough servers can elect a leader, the cluster begins a new epoch, in which every lease has ended.
func (a Admin) VouchWith(ctx context.Context, id uint64, o VouchOptions) error {
	options := &pb.VouchOptions{KeepKeys: o.KeepKeys, KeepAllKeys: o.KeepAllKeys, KeepRetention: o.KeepRetention, Above: uint64(o.Above)}
	if o.LongestLease != nil {
		ms, err := longestLeaseMs(*o.LongestLease)
		if err != nil {
			return err
		}
		options.LongestLeaseMs = &ms
	}
	return a.do(ctx, &pb.Request{Body: &pb.Request_Member{Member: &pb.MemberRequest{Action: pb.MemberRequest_ACTION_VOUCH, Member: &pb.Member{Id: id}, Vouch: options}}})
}

// Reopen gives the longest lease that any worker may still believe in, while a recovered or restored cluster waits for that
// to run out. If it is too short, two workers may both hold a shard, though only one can append.
func (a Admin) Reopen(ctx context.Context, longestLease time.Duration) error {
	ms, err := longestLeaseMs(longestLease)
	if err != nil {
		return err
	}
	return a.do(ctx, &pb.Request{Body: &pb.Request_Reopen{Reopen: &pb.Reopen{LongestLeaseMs: ms}}})
}

func longestLeaseMs(d time.Duration) (uint32, error) {
	if err := wire.CheckLongestLease(d); err != nil {
		return 0, invalid(err)
	}
	return uint32((d + time.Millisecond - 1).Milliseconds()), nil
}
