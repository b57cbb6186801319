package web

import (
	"cmp"
	"context"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/pb"
)

// A reply stays in memory until its caller has taken it. Pages of full size may hold roomyPageBytes in
// all. Past that, callers get small ones, so that those who are stuck slow the others and do not stop
// them. A reply that cannot be made small, such as a list or a large event, must fit in maxPageBytes, and its
// connection must hold less than modestConnBytes. A connection that holds less than idleConnBytes always gets a small page.
const (
	smallPageBytes  = 32 << 10
	roomyPageBytes  = 128 << 20
	maxPageBytes    = 256 << 20
	modestConnBytes = 16 << 20
	idleConnBytes   = 1 << 20
	// eventBytes is what a decoded event takes besides its payload.
	eventBytes = 112
	// JSON makes a small event six times as large, and the last one of a page may have 1 MiB. This keeps the two under 4 MiB.
	jsonPageBytes = 384 << 10
)

// pageBudget counts the memory of the pages and other large replies that wait for their callers.
type pageBudget struct{ used atomic.Int64 }

// take counts so much more for a connection whose other replies hold so much, unless it does not fit.
func (b *pageBudget) take(cost, others int64, indivisible bool) bool {
	used := b.used.Add(cost)
	if used <= roomyPageBytes || cost <= 4*smallPageBytes && others < idleConnBytes || indivisible && used <= maxPageBytes && others < modestConnBytes {
		return true
	}
	b.used.Add(-cost)
	return false
}

// takeSpare is take for a page that nobody has asked for. However small, it must fit in half of roomyPageBytes.
func (b *pageBudget) takeSpare(cost int64) bool {
	return b.used.Load()+cost <= roomyPageBytes/2 && b.take(cost, 0, false)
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
	if wantsJSON(ctx) {
		bytes = min(cmp.Or(bytes, jsonPageBytes), jsonPageBytes)
	}
	for small := s.pages.used.Load() > roomyPageBytes*3/4; ; small = true {
		if req.PageBytes = bytes; small {
			req.PageBytes = smallPageBytes
		}
		reply := &heldReply{budget: s.pages, conn: useOf(ctx), indivisible: small}
		if resp, err = s.ask(ctx, req, reply); small || !reply.wasDropped() || ctx.Err() != nil {
			return resp, reply.release, err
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
