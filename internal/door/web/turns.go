package web

import (
	"context"

	"connectrpc.com/connect"

	"github.com/driftproof/driftproof/internal/door"
	"github.com/driftproof/driftproof/internal/pb"
)

type appendingCodec interface {
	connect.Codec
	MarshalAppend([]byte, any) ([]byte, error)
}

// inTurns codes pages of events in the readers' turns.
type inTurns struct {
	appendingCodec
	door *door.Door
}

func (c inTurns) Marshal(m any) ([]byte, error) { return c.MarshalAppend(nil, m) }

func (c inTurns) MarshalAppend(b []byte, m any) (coded []byte, _ error) {
	err := c.door.InReadersTurn(context.Background(), pageWeight(m), func() (err error) {
		coded, err = c.appendingCodec.MarshalAppend(b, m)
		return err
	})
	return coded, err
}

// pageWeight is about a page's size, and 0 for any other message.
func pageWeight(m any) (bytes int) {
	const headBytes = 24
	add := func(events []*pb.Event) {
		for _, e := range events {
			bytes += headBytes + len(e.GetData())
		}
	}
	switch page := m.(type) {
	case *pb.ReadResponse:
		add(page.GetEvents())
	case *pb.FeedResponse:
		bytes = len(page.ProtoReflect().GetUnknown()) // see restoreStreams
		for _, s := range page.GetStreams() {
			add(s.GetEvents())
		}
	}
	return bytes
}
