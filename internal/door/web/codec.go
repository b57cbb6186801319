package web

import (
	"bytes"
	"fmt"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/door"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// jsonCodec differs from Connect's own in two ways. A misspelt field is an error, because
// ignoring it could drop a cursor. And zeros are written out, because 0 is a real shard id.
type jsonCodec struct {
	name string
	decoding
}

func codecs(to *door.Door, d decoding) connect.HandlerOption {
	var all []connect.HandlerOption
	for _, c := range []appendingCodec{jsonCodec{"json", d}, jsonCodec{"json; charset=utf-8", d}, binaryCodec{d}} {
		all = append(all, connect.WithCodec(inTurns{c, to}))
	}
	return connect.WithHandlerOptions(all...)
}

func (c jsonCodec) Name() string { return c.name }

func (c jsonCodec) Marshal(m any) ([]byte, error) { return c.MarshalAppend(nil, m) }

// MarshalAppend lets Connect reuse its buffers. The garbage collector works outside the readers' turns.
func (jsonCodec) MarshalAppend(b []byte, m any) ([]byte, error) {
	switch page := m.(type) {
	case *pb.ReadResponse:
		return readJSON(b, page), nil
	case *pb.FeedResponse:
		return feedJSON(b, page), nil
	}
	return protojson.MarshalOptions{EmitDefaultValues: true}.MarshalAppend(b, m.(proto.Message))
}

func (c jsonCodec) Unmarshal(data []byte, m any) error {
	req := m.(proto.Message)
	return c.admit(req, wire.JSONItemCost(data), func() error { return decodeJSON(data, req) })
}

func decodeJSON(data []byte, m proto.Message) error {
	data = bytes.TrimPrefix(data, []byte("\uFEFF"))
	if len(data) == 0 {
		return nil
	}
	if req, ok := m.(*pb.AppendManyRequest); ok && parseManyJSON(data, req) {
		return nil
	}
	err := protojson.Unmarshal(data, m)
	if err == nil {
		return nil
	}
	// The parser quotes the value that it refuses, which may be a whole event.
	why := strings.ToValidUTF8(err.Error()[:min(len(err.Error()), maxQuoted)], "")
	if strings.Contains(why, "for bytes") {
		return fmt.Errorf("%s (bytes are written in base64)", why)
	}
	var names []string
	for fields, i := m.ProtoReflect().Descriptor().Fields(), 0; i < fields.Len(); i++ {
		names = append(names, fields.Get(i).JSONName())
	}
	return fmt.Errorf("%s (the request's fields are %v)", why, names)
}

const maxQuoted = 200
