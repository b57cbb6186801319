package driftproof

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// command sends an administrative command. Every copy that reaches a door carries a stamp that was
// taken during this call, so none can undo a command that begins after the call has returned.
func (a Admin) command(ctx context.Context, r *pb.Request) (*pb.Response, error) {
	for {
		reply, err := a.client.call(ctx, wire.StampRequestFor(r), 0)
		if err != nil {
			return nil, err
		}
		stamped := proto.CloneOf(r)
		stamped.Stamp = reply.GetStamp().GetStamp()
		if reply, err = a.client.call(ctx, stamped, 0); pb.CodeOf(err) != pb.Code_CODE_SUPERSEDED {
			return reply, err
		}
	}
}
