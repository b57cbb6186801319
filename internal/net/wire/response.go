package wire

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/driftproof/driftproof/internal/pb"
)

// A door passes responses on without decoding them.

// Failure returns a coded pb.Response that holds an error.
func Failure(code pb.Code, format string, args ...any) []byte {
	return AppendMessage(nil, pb.Failure(pb.Errorf(code, format, args...)))
}

var errorField = (&pb.Response{}).ProtoReflect().Descriptor().Fields().ByName("error").Number()

// CodeOf returns the code of a coded response's error, without decoding any other kind of response.
func CodeOf(response []byte) pb.Code {
	if field, _, _ := protowire.ConsumeTag(response); field != errorField {
		return pb.Code_CODE_UNSPECIFIED
	}
	var resp pb.Response // it is made on the heap, so not before it is needed
	if ParseMessage(response, &resp) != nil {
		return pb.Code_CODE_UNSPECIFIED
	}
	return resp.GetError().GetCode()
}
