package web

import (
	"cmp"
	"context"
	"strings"
	"sync/atomic"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/pb"
)

// A page stays in memory until its caller has taken it. Pages of full size may hold roomyPageBytes in
// all. Past that, callers get small ones, so that those who are stuck slow the others and do not stop
// them. A small page that turns out large, because an event is, must fit in maxPageBytes.
const (
	smallPageBytes = 32 << 10
	roomyPageBytes = 64 << 20
	maxPageBytes   = 256 << 20
	// eventBytes is what a decoded event takes besides its payload.
	eventBytes = 112
	// JSON makes a small event six times as large, and the last one of a page may have 1 MiB. This keeps the two under 4 MiB.
	jsonPageBytes = 384 << 10
)

// pageBudget counts the memory of the pages that wait for their callers.
type pageBudget struct{ used atomic.Int64 }

// take counts a page of this cost, unless it does not fit.
func (b *pageBudget) take(cost int64, askedSmall bool) bool {
	used := b.used.Add(cost)
	if used <= roomyPageBytes || cost <= 4*smallPageBytes || askedSmall && used <= maxPageBytes {
		return true
	}
	b.used.Add(-cost)
	return false
}

// takeSpare is take for a page that nobody has asked for. However small, it must fit in half of roomyPageBytes.
func (b *pageBudget) takeSpare(cost int64) bool {
	return b.used.Load()+cost <= roomyPageBytes/2 && b.take(cost, false)
}

// costOf counts a page both decoded and coded.
func costOf(resp *pb.Response) int64 {
	events := len(resp.GetRead().GetEvents())
	for _, s := range resp.GetFeed().GetStreams() {
		events += 1 + len(s.GetEvents())
	}
	return int64(2*proto.Size(resp) + events*eventBytes)
}

// page asks for a page of at most about so many bytes, or with 0 of the usual size. Call taken once it is written.
func (s service) page(ctx context.Context, req *pb.Request, bytes uint32) (resp *pb.Response, taken func(), err error) {
	if info, ok := connect.CallInfoForHandlerContext(ctx); ok && strings.Contains(info.RequestHeader().Get("Content-Type"), "json") {
		bytes = min(cmp.Or(bytes, jsonPageBytes), jsonPageBytes)
	}
	for small := s.pages.used.Load() > roomyPageBytes*3/4; ; small = true {
		if req.PageBytes = bytes; small {
			req.PageBytes = smallPageBytes
		}
		if resp, err = call(ctx, s, req, func(r *pb.Response) *pb.Response { return r }); err != nil {
			return nil, nil, err
		}
		var cost int64
		if err := s.door.InReadersTurn(ctx, pageWeight(resp.GetRead())+pageWeight(resp.GetFeed()), func() error {
			cost = costOf(resp)
			return nil
		}); err != nil {
			return nil, nil, connectError(err)
		}
		if s.pages.take(cost, small) {
			return resp, func() { s.pages.used.Add(-cost) }, nil
		}
		if small {
			return nil, nil, connectError(pb.Errorf(pb.Code_CODE_UNAVAILABLE,
				"the door holds %d MiB of pages that their callers have not read: ask again, or add a gateway", maxPageBytes>>20))
		}
	}
}

// onePage is page for a call that has one reply. Its context ends once that is written.
func (s service) onePage(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	resp, taken, err := s.page(ctx, req, 0)
	if err == nil {
		context.AfterFunc(ctx, taken)
	}
	return resp, err
}
