package door

import (
	"context"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/driftproof/driftproof/internal/pb"
)

// turnBytes is the size from which a page is worth a turn. A reader that keeps up gets smaller ones, and should not queue twice.
const turnBytes = 16 << 10

// InReadersTurn runs work on a page of about so many bytes. A server's door shares the readers' part of the cores, and a gateway
// has nothing to keep cores free for. Work whose ctx names no connection waits like that of a new reader.
func (d *Door) InReadersTurn(ctx context.Context, bytes int, work func() error) error {
	if d.cfg.Voter == nil || bytes < turnBytes {
		return work()
	}
	reader := ctx.Value(connInContext{})
	if reader == nil {
		reader = d.lastCall.Add(1)
	}
	return d.cfg.Voter.InReadersTurn(ctx, reader, work)
}

var responseFields = new(pb.Response).ProtoReflect().Descriptor().Fields()

// isPage reports whether a coded response is a page of a read or of the feed.
func isPage(response []byte) bool {
	n, _, _ := protowire.ConsumeTag(response)
	return n == responseFields.ByName("read").Number() || n == responseFields.ByName("feed").Number()
}
