package door

import (
	"bytes"
	"context"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/wire"
)

// replyFunc takes a coded pb.Response, valid during the call. It is called once and must not block.
// Responses stay coded on their way through a door.
type replyFunc func(response []byte)

// handle routes a client's request.
func (d *Door) handle(key *pb.Key, req *pb.Request, reply replyFunc) {
	req.KeyId = key.GetId()
	switch wire.Lane(req) {
	case wire.KindRenewals:
		d.renewals.add(req, reply)
		return
	case wire.KindCommands:
		d.commands.add(req, reply)
		return
	}
	switch req.GetBody().(type) {
	case nil:
		reply(failure(pb.Code_CODE_UNSUPPORTED_VERSION, "this node does not know the request: it may be older than the client"))
	case *pb.Request_TrimMany, *pb.Request_Archive, *pb.Request_Authenticate, *pb.Request_MemberStatus:
		reply(failure(pb.Code_CODE_DENIED, "only the cluster's own nodes send this request"))
	case *pb.Request_Status:
		go func() { reply(wire.AppendMessage(nil, d.status())) }()
	default:
		d.queries.add(req, d.routeFor(req), reply)
	}
}

// Call handles a request as if a client with this key had sent it. An error in the response is returned as a *pb.Error.
func (d *Door) Call(ctx context.Context, key *pb.Key, req *pb.Request) (*pb.Response, error) {
	return d.await(ctx, func(reply replyFunc) { d.handle(key, req, reply) })
}

func (d *Door) await(ctx context.Context, start func(replyFunc)) (*pb.Response, error) {
	replied := make(chan []byte, 1)
	start(func(response []byte) { replied <- bytes.Clone(response) })
	select {
	case coded := <-replied:
		resp := new(pb.Response)
		if err := wire.ParseMessage(coded, resp); err != nil {
			return nil, err
		}
		if resp.GetError() != nil {
			return nil, resp.GetError()
		}
		return resp, nil
	case <-ctx.Done():
		return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "no answer came: %v", context.Cause(ctx))
	case <-d.ctx.Done():
		return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the node is shutting down")
	}
}

func failure(code pb.Code, format string, args ...any) []byte {
	return wire.AppendMessage(nil, pb.Failure(pb.Errorf(code, format, args...)))
}

var errorField = (&pb.Response{}).ProtoReflect().Descriptor().Fields().ByName("error").Number()

// codeOf returns the code of a coded response's error, without decoding any other kind of response.
func codeOf(response []byte) pb.Code {
	var resp pb.Response
	if field, _, _ := protowire.ConsumeTag(response); field != errorField || wire.ParseMessage(response, &resp) != nil {
		return pb.Code_CODE_UNSPECIFIED
	}
	return resp.GetError().GetCode()
}
