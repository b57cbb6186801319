package wire

import (
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/driftproof/driftproof/internal/pb"
)

// A push is a call of a read or the feed that gets page after page. It stays at one server, and anyone on its way may end it
// at any time. The reader then asks for the page after the last that it has, and so meets whatever was wrong.
// See journal/pushing-pages.md.

// PushPatience is how long a server keeps a push whose reader allows no more bytes.
const PushPatience = time.Second

// PushUnchecked is the longest that a reader of any client works on pushed pages before it asks about trims.
const PushUnchecked = 40 * time.Millisecond

// PushKept is an age at which no client uses a pushed page any more.
const PushKept = 10 * time.Second

// ErrPushEnded is a push's last reply.
var ErrPushEnded = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "no more pages come unasked: ask for the next")

var (
	responseFields   = new(pb.Response).ProtoReflect().Descriptor().Fields()
	pushedField      = responseFields.ByName("pushed").Number()
	pushedBytesField = responseFields.ByName("pushed_bytes").Number()
)

// AppendPushed begins a coded response that is a page of a push.
func AppendPushed(b []byte, number uint64, bytes int) []byte {
	b = protowire.AppendVarint(protowire.AppendTag(b, pushedField, protowire.VarintType), number)
	return protowire.AppendVarint(protowire.AppendTag(b, pushedBytesField, protowire.VarintType), uint64(bytes))
}

// PushedOf returns the number that AppendPushed was given, or 0 for any other response.
func PushedOf(response []byte) (number uint64) {
	if field, _, n := protowire.ConsumeTag(response); field == pushedField {
		number, _ = protowire.ConsumeVarint(response[n:])
	}
	return number
}

// AllowsMore reports whether a request only adds to the bytes that a push may send.
func AllowsMore(req *pb.Request) bool { return req.GetBody() == nil && req.GetPushBytes() > 0 }
