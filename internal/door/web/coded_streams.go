package web

import (
	"context"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// The tags of Response.feed and of FeedResponse.streams.
const (
	feedTag    = 8<<3 | byte(protowire.BytesType)
	streamsTag = 1<<3 | byte(protowire.BytesType)
)

func wantsJSON(ctx context.Context) bool {
	info, ok := connect.CallInfoForHandlerContext(ctx)
	return ok && strings.Contains(info.RequestHeader().Get("Content-Type"), "json")
}

// cutStreams takes the streams with which a page of the feed begins out of a coded response. A caller who takes protobuf can
// have them as they are, so the door need not decode each event only to code it again.
func cutStreams(coded []byte) (rest, streams []byte) {
	if len(coded) == 0 || coded[0] != feedTag {
		return coded, nil
	}
	tag, _, page, after := nextField(coded)
	if tag == 0 {
		return coded, nil
	}
	others := page
	for len(others) > 0 && others[0] == streamsTag {
		if tag, _, _, others = nextField(others); tag == 0 {
			return coded, nil
		}
	}
	return slices.Concat(protowire.AppendBytes([]byte{feedTag}, others), after), page[:len(page)-len(others)]
}

// restoreStreams puts them back, as fields that are written unread. Those come last, so any other streams must join them.
func restoreStreams(page *pb.FeedResponse, streams []byte) {
	if page != nil && len(streams) > 0 {
		streams = wire.AppendMessage(slices.Clip(streams), &pb.FeedResponse{Streams: page.GetStreams()})
		page.Streams = nil
		page.ProtoReflect().SetUnknown(append(streams, page.ProtoReflect().GetUnknown()...))
	}
}
