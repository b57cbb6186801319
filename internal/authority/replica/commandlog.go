package replica

import (
	"encoding/json"
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// logCommand notes who gave an administrative command, and what came of it. The index is that of its log entry, or 0 if it has none.
func (r *Replica) logCommand(c state.Administered, index uint64) {
	req := proto.CloneOf(c.Request)
	if k := req.GetCreateKey(); k != nil {
		k.Hash = nil
	} else if change := req.GetChangeArchive(); change != nil && c.Err != nil {
		change.Address = "" // a refused one may hold a password
	} else if split := req.GetSplitGroup(); split != nil {
		req.Body = &pb.Request_ResizeGroup{ResizeGroup: split.GetResize()}
	}
	body := req.ProtoReflect().WhichOneof(req.ProtoReflect().Descriptor().Oneofs().ByName("body"))
	spaced, _ := protojson.Marshal(req.ProtoReflect().Get(body).Message().Interface()) // it was parsed, so neither can fail
	details, _ := json.Marshal(json.RawMessage(spaced))
	attrs := []any{"command", body.Name(), "key", c.KeyName, "key_id", req.GetKeyId(), "request", fmt.Sprintf("%.1024s", details)}
	if c.NewKey != 0 {
		attrs = append(attrs, "new_key_id", c.NewKey)
	}
	if index != 0 {
		attrs = append(attrs, "index", index)
	}
	if c.Err != nil {
		attrs = append(attrs, "refused", fmt.Sprintf("%.1024s", c.Err))
	}
	r.cfg.Logger.Info("an administrative command", attrs...)
}

// logIfCommand is logCommand for the commands that one server carries out, and that come to it as queries.
func (a asked) logIfCommand(req *pb.Request, err error) {
	if !wire.IsStamped(req) {
		return
	}
	c := state.Administered{Request: req, Err: err}
	_ = a.peek(func(m *state.Machine) error { // without a state, the id must do
		c.KeyName = m.KeyName(a.key)
		return nil
	})
	a.logCommand(c, 0)
}
