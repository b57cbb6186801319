package replica

import (
	"context"
	"slices"

	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// askServer puts a query to another server under the caller's key, and returns nil if it gives no answer. ctx must end.
func (a asked) askServer(ctx context.Context, m *pb.Member, req *pb.Request) *pb.Response {
	conn, err := a.cfg.Net.Dial(ctx, m, transport.Query)
	if err != nil {
		return nil
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	req.KeyId, req.KeyBinding = a.key, a.binding
	if _, err := conn.Write(wire.AppendFrame(nil, wire.TypeRequest, wire.AppendMessage(wire.AppendID(nil, 1), req))); err != nil {
		return nil
	}
	t, body, err := wire.NewReader(conn).Next()
	if err != nil || t != wire.TypeReply {
		return nil
	}
	resp := new(pb.Response)
	if _, body, err = wire.SplitID(body); err != nil || wire.ParseMessage(body, resp) != nil {
		return nil
	}
	return resp
}

// statusOf fetches another member's status for a door that cannot reach it. The answer is empty if this server cannot either.
func (a asked) statusOf(id uint64) *pb.Response {
	members := a.Members()
	if i := slices.IndexFunc(members, func(m *pb.Member) bool { return m.GetId() == id }); i >= 0 {
		if resp := a.askServer(a.ctx, members[i], &pb.Request{Body: &pb.Request_MemberStatus{MemberStatus: &pb.StatusRequest{}}}); resp != nil {
			return resp
		}
	}
	return &pb.Response{}
}
