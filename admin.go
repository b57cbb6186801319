package driftproof

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"google.golang.org/protobuf/proto"
)

// Admin groups the calls of operators. Each waits out failovers until its context ends, and may
// then still take effect, but never after a later call about the same rule, pool or members.
type Admin struct {
	client  *Client
	anyZone bool
	forced  bool
	// recoveryFloor names the last recovery before Client.Admin, or is nil if the door was too old to say.
	recoveryFloor *uint64
}

// Admin returns the calls of operators. After a recovery, which may give numbers to other events, an Admin from before it gets ErrRefused
// from Trim, SkipEvent and a Seek to a cursor. So get a new one each time, before you learn the number.
func (c *Client) Admin() Admin { return Admin{client: c, recoveryFloor: c.finder.RecoveryFloor()} }

func (a Admin) do(ctx context.Context, r *pb.Request) error {
	_, err := a.command(ctx, r)
	return err
}

func fitsUint32(values ...int) bool {
	for _, v := range values {
		if v < 0 || uint64(v) > math.MaxUint32 {
			return false
		}
	}
	return true
}

func millis[N uint32 | uint64](ms N) time.Duration { return time.Duration(ms) * time.Millisecond }

// ceilMillis rounds up, so that a short duration does not become the zero that means "none".
func ceilMillis(d time.Duration) int64 {
	if d%time.Millisecond > 0 {
		return d.Milliseconds() + 1
	}
	return d.Milliseconds()
}

// command sends an administrative command. Every copy that reaches a door carries a stamp that was
// taken during this call, so none can undo a command that begins after the call has returned.
func (a Admin) command(ctx context.Context, r *pb.Request) (*pb.Response, error) {
	began := cmp.Or(a.recoveryFloor, a.client.finder.RecoveryFloor())
	for {
		reply, err := a.client.call(ctx, wire.StampRequestFor(r), 0)
		if err != nil {
			return nil, err
		}
		if wire.NamesNumber(r) && began != nil && reply.GetRecoveryFloor() > *began {
			return nil, public(wire.Lapsed())
		}
		stamped := proto.CloneOf(r)
		stamped.Stamp = reply.GetStamp().GetStamp()
		if reply, err = a.client.call(ctx, stamped, 0); pb.CodeOf(err) != pb.Code_CODE_SUPERSEDED {
			return reply, err
		}
	}
}
