package web

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/pb"
)

// jsonCodec differs from Connect's own in two ways. A misspelt field is an error, because
// ignoring it could drop a cursor. And zeros are written out, because 0 is a real shard id.
type jsonCodec string

func strictJSON() connect.HandlerOption {
	return connect.WithHandlerOptions(connect.WithCodec(jsonCodec("json")), connect.WithCodec(jsonCodec("json; charset=utf-8")))
}

func (c jsonCodec) Name() string { return string(c) }

func (jsonCodec) Marshal(m any) ([]byte, error) {
	switch page := m.(type) {
	case *pb.ReadResponse:
		return readJSON(page), nil
	case *pb.FeedResponse:
		return feedJSON(page), nil
	}
	return protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(m.(proto.Message))
}

func (jsonCodec) Unmarshal(data []byte, m any) error {
	data = bytes.TrimPrefix(data, []byte("\uFEFF"))
	if len(data) == 0 {
		return nil
	}
	err := protojson.Unmarshal(data, m.(proto.Message))
	if err == nil {
		return nil
	}
	// The parser quotes the value that it refuses, which may be a whole event.
	why := strings.ToValidUTF8(err.Error()[:min(len(err.Error()), maxQuoted)], "")
	if strings.Contains(why, "for bytes") {
		return fmt.Errorf("%s (bytes are written in base64)", why)
	}
	var names []string
	for fields, i := m.(proto.Message).ProtoReflect().Descriptor().Fields(), 0; i < fields.Len(); i++ {
		names = append(names, fields.Get(i).JSONName())
	}
	return fmt.Errorf("%s (the request's fields are %v)", why, names)
}

const maxQuoted = 200

func invalid(format string, args ...any) error {
	return connectError(pb.Errorf(pb.Code_CODE_INVALID, format, args...))
}

// codeHeader carries the exact pb.Code, for clients that do not decode error details.
const codeHeader = "Driftproof-Code"

var connectCodes = map[pb.Code]connect.Code{
	pb.Code_CODE_INVALID:             connect.CodeInvalidArgument,
	pb.Code_CODE_NOT_FOUND:           connect.CodeNotFound,
	pb.Code_CODE_ALREADY_EXISTS:      connect.CodeAlreadyExists,
	pb.Code_CODE_SESSION_ENDED:       connect.CodeFailedPrecondition,
	pb.Code_CODE_OUT_OF_ORDER:        connect.CodeAborted,
	pb.Code_CODE_UNAVAILABLE:         connect.CodeUnavailable,
	pb.Code_CODE_UNAUTHENTICATED:     connect.CodeUnauthenticated,
	pb.Code_CODE_DENIED:              connect.CodePermissionDenied,
	pb.Code_CODE_TRIMMED:             connect.CodeOutOfRange,
	pb.Code_CODE_WRONG_CLUSTER:       connect.CodeFailedPrecondition,
	pb.Code_CODE_UNSUPPORTED_VERSION: connect.CodeUnimplemented,
	pb.Code_CODE_FENCED:              connect.CodeFailedPrecondition,
	pb.Code_CODE_CONFLICT:            connect.CodeAlreadyExists,
}

func connectError(err error) error {
	if err == nil {
		return nil
	}
	cause := pb.Failure(err).GetError()
	code, ok := connectCodes[cause.GetCode()]
	if !ok {
		code = connect.CodeInternal
	}
	out := connect.NewError(code, errors.New(cause.GetMessage()))
	out.Meta().Set(codeHeader, strings.TrimPrefix(cause.GetCode().String(), "CODE_"))
	if detail, err := connect.NewErrorDetail(cause); err == nil {
		out.AddDetail(detail)
	}
	return out
}
