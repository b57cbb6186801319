package door

import (
	"net"
	"strings"

	"github.com/driftproof/driftproof/internal/door/upstream"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

// guardOf returns the query that says which readers a command would stop, or nil if it deletes no event or is forced.
func guardOf(req *pb.Request) *pb.Request {
	if trim := req.GetTrim(); trim.GetBefore() > 0 && !trim.GetForce() {
		return &pb.Request{Body: &pb.Request_Describe{Describe: &pb.DescribeRequest{Shard: trim.GetShard(), UnreadBefore: trim.GetBefore()}}}
	} else if rule := req.GetPutRetention(); rule != nil && !rule.GetForce() {
		return &pb.Request{Body: &pb.Request_ListRetention{ListRetention: &pb.ListRetentionRequest{Trial: rule}}}
	}
	return nil
}

// command passes one on to the leader. One that would stop a reader goes with an objection, so that apply refuses it and its late copies.
func (d *Door) command(from net.Conn, req *pb.Request, reply upstream.Reply) {
	ask := guardOf(req)
	if ask == nil || d.Version() < version.V8 {
		d.upstream.Commands.Add(from, req, reply)
		return
	}
	ask.KeyId, ask.KeyBinding = req.GetKeyId(), req.GetKeyBinding()
	d.upstream.Queries.Add(ask, func(response []byte) {
		var resp pb.Response
		if wire.ParseMessage(response, &resp) != nil || resp.GetError() != nil && !isVerdict(resp.GetError().GetCode()) {
			reply(response)
			return
		}
		const advice = ": wait for that, or set `force`, which the command line sends from release 0.8.0 on"
		if req.Objection = resp.GetError().GetMessage(); len(resp.GetShard().GetUnreadBy()) > 0 {
			req.Objection = "those events are still needed by " + strings.Join(resp.GetShard().GetUnreadBy(), " and ") + advice
		} else if passed := resp.GetRetention().GetWouldPass(); len(passed) > 0 {
			req.Objection = strings.Join(passed, " and ") + advice
		} else if resp.GetShard() != nil { // a rule's trims come later, so a seek that overtakes it may as well have followed it
			req.SeeksSeen = new(resp.GetSeeks())
		}
		d.upstream.Commands.Add(from, req, reply)
	})
}

// isVerdict reports whether a query's failure is about the command, which the log must then record as refused.
func isVerdict(code pb.Code) bool {
	return code == pb.Code_CODE_INVALID || code == pb.Code_CODE_DENIED || code == pb.Code_CODE_NOT_FOUND
}
