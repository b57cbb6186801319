package web

import (
	"bytes"
	"context"
	"iter"
	"math"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

const (
	// followPause lets events gather between the requests of a reader who is keeping up.
	followPause = 2 * time.Millisecond
	// followTries is how many reads in a row may find no server. The door gives each about a second.
	followTries = 5
	// A server may be as far ahead of a follower as the door has written to it so far, up to mostPushWindow.
	mostPushWindow, pushedPageBytes = 4 << 20, 128 << 10
)

// Follow goes on through a failover. If the door stays cut off it fails, so that the caller tries another.
func (s service) Follow(ctx context.Context, req *pb.ReadRequest, pages *connect.ServerStream[pb.ReadResponse]) error {
	if err := chargeDecoded(ctx, req); err != nil {
		return err
	}
	since, sent, behind := req.GetSinceUnixMs(), 0, false
	subject := req.GetSubject()
	if since != 0 && wire.CheckSubject(subject) == nil { // or else the server refuses it
		req.Subject = "" // the read may begin at an event of any subject
	}
	send := func(page *pb.ReadResponse) error {
		since, behind = page.DropBefore(since), page.GetNext() < page.GetEnd()
		page.KeepAbout(subject)
		sent = min(sent+proto.Size(page), math.MaxInt32)
		req = &pb.ReadRequest{Shard: req.GetShard(), From: page.GetNext(), Mark: page.GetMark(), Limit: req.GetLimit(), Stale: req.GetStale(),
			WaitMs: uint32(wire.MaxWait.Milliseconds())}
		if since == 0 {
			req.Subject = subject
		}
		return pages.Send(page)
	}
	pause := func() {
		if !behind {
			_ = clock.Sleep(ctx, s.clock, followPause) // the next read reports the end of ctx
		}
	}
	for failures := 0; ; {
		// A page is no larger than all before it together, so a caller who reads nothing never costs a large one.
		resp, taken, err := s.page(ctx, &pb.Request{Body: &pb.Request_Read{Read: req}}, uint32(max(sent, smallPageBytes)))
		if err != nil {
			if failures++; failures == followTries || ctx.Err() != nil || connect.CodeOf(err) != connect.CodeUnavailable {
				return err
			}
			behind = false
			pause()
			continue
		}
		failures, err = 0, send(resp.GetRead())
		if taken(); err != nil {
			return err
		}
		pause()
		for page := range s.pushed(ctx, req, uint32(min(max(sent, smallPageBytes), mostPushWindow))) {
			if err := send(page); err != nil {
				return err
			}
		}
		pause()
	}
}

// pushed yields a read's page, and those that its server pushes after it. It ends at any failure, which the next read meets again.
func (s service) pushed(ctx context.Context, read *pb.ReadRequest, window uint32) iter.Seq[*pb.ReadResponse] {
	return func(yield func(*pb.ReadResponse) bool) {
		ctx, cancel := clock.WithTimeout(ctx, s.clock, callTimeout+wire.MaxWait)
		defer cancel()
		replies := &pushedReplies{budget: s.pages, arrived: wake.NewBell()}
		defer replies.close()
		allow := s.door.Push(ctx, keyOf(ctx), &pb.Request{Body: &pb.Request_Read{Read: read}, PushBytes: window, PageBytes: pushedPageBytes}, replies.add)
		for written := uint32(0); ; {
			coded, resp := replies.next(ctx), new(pb.Response)
			err := s.door.InReadersTurn(ctx, len(coded), func() error { return wire.ParseMessage(coded, resp) })
			if err != nil || resp.GetRead() == nil || !replies.hold(costOf(resp)) || !yield(resp.GetRead()) || resp.GetPushed() == 0 {
				return
			}
			if written += resp.GetPushedBytes(); written >= window/4 {
				more := min(written, mostPushWindow-window)
				allow(written + more)
				written, window = 0, window+more
			}
		}
	}
}

// pushedReplies queues the replies of one push, within the door's budget. Once one does not fit, it takes no later one.
type pushedReplies struct {
	budget  *pageBudget
	arrived wake.Bell
	held    int64 // the cost of the page that is being written

	mu      sync.Mutex
	waiting [][]byte
	ended   bool
}

func (r *pushedReplies) add(reply []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ended = r.ended || !r.budget.takeSpare(int64(len(reply))); !r.ended {
		r.waiting = append(r.waiting, bytes.Clone(reply))
	}
	r.arrived.Ring()
}

// hold counts a page until the next call of next or close, unless it does not fit.
func (r *pushedReplies) hold(cost int64) bool {
	fits := r.budget.takeSpare(cost)
	if fits {
		r.held = cost
	}
	return fits
}

func (r *pushedReplies) release() {
	r.budget.used.Add(-r.held)
	r.held = 0
}

// next returns nil if no more will come.
func (r *pushedReplies) next(ctx context.Context) (reply []byte) {
	for r.release(); ; {
		r.mu.Lock()
		ended := r.ended
		if len(r.waiting) > 0 {
			reply, r.waiting[0], r.waiting = r.waiting[0], nil, r.waiting[1:]
			r.budget.used.Add(-int64(len(reply)))
		}
		if r.mu.Unlock(); reply != nil || ended || !r.arrived.Wait(ctx) {
			return reply
		}
	}
}

func (r *pushedReplies) close() {
	r.release()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, reply := range r.waiting {
		r.budget.used.Add(-int64(len(reply)))
	}
	r.waiting, r.ended = nil, true
}
