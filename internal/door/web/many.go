package web

import (
	"context"
	"errors"
	"io"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/driftproof/driftproof/internal/door"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	maxBatches = door.MaxBatches
	// The door reads no further in a stream that has this many requests or bytes unanswered.
	streamRequests, streamBytes = 256, 8 << 20
	// batchCost is what a batch takes in memory besides its events, and eventCost what an event takes besides its bytes.
	batchCost, eventCost = 400, 24
	// itemCost is the same for an event of a block, which may be a part by itself.
	itemCost = 150
	// lastChance is left to a request whose time went on those before it.
	lastChance = 10 * time.Millisecond
)

// startedAppends is a request whose batches are on their way.
type startedAppends struct {
	*door.Appends
	batches []door.Batch
	size    int64
	began   clock.Instant
}

func (s service) startAppends(to *door.AppendStream, req *pb.AppendManyRequest) (*startedAppends, error) {
	if req.GetSession().GetSecret() == 0 || req.GetSession().GetOpened() == 0 {
		return nil, invalid("the request needs the session that OpenSession returned, with both secret and opened")
	}
	if len(req.GetBatches()) > maxBatches {
		return nil, invalid("a request holds at most %d batches", maxBatches)
	}
	a := &startedAppends{batches: make([]door.Batch, len(req.GetBatches())), began: s.clock.Now()}
	for i, b := range req.GetBatches() {
		batch := &a.batches[i]
		batch.Err = readBatch(batch, req.GetSession(), b)
		for _, item := range batch.Items {
			a.size += int64(len(item.Subject)+len(item.Data)) + itemCost
		}
		for _, m := range batch.Messages {
			a.size += int64(len(m.Subject)+len(m.Data)) + itemCost
		}
		a.size += batchCost + int64(wire.CodedSize(batch.Events)) + eventCost*int64(len(batch.Events))
	}
	a.Appends = to.Start(a.batches)
	return a, nil
}

func (s service) finishAppends(ctx context.Context, a *startedAppends) *pb.AppendManyResponse {
	// The time counts from the request's arrival, or each on a stream would wait out those before it.
	ctx, cancel := door.WithPatience(ctx, s.clock, max(callTimeout-s.clock.Now().Sub(a.began), lastChance))
	defer cancel()
	a.Wait(ctx)
	resp := new(pb.AppendManyResponse)
	for i := range a.batches {
		b := &a.batches[i]
		if b.Set != 0 {
			if resp.Sets == nil {
				resp.Sets = make([]uint32, len(a.batches))
			}
			resp.Sets[i] = uint32(b.Set)
		}
		err := b.Err
		if err == nil && b.Status == wire.Stored {
			resp.Stored++
			continue
		}
		if err == nil {
			err = appendError(b)
		}
		resp.Failures = append(resp.Failures, &pb.BatchFailure{Index: uint32(i), Error: pb.Failure(err).GetError(), SetStopped: b.Status == wire.SetStopped})
	}
	return resp
}

func (s service) AppendMany(ctx context.Context, req *pb.AppendManyRequest) (*pb.AppendManyResponse, error) {
	to, err := s.door.NewAppendStream(keyOf(ctx))
	if err != nil {
		return nil, connectError(err)
	}
	a, err := s.startAppends(to, req)
	if err != nil {
		return nil, err
	}
	return s.finishAppends(ctx, a), nil
}

// AppendStream starts each request as it arrives, while another goroutine answers them in order.
func (s service) AppendStream(ctx context.Context, stream *connect.BidiStream[pb.AppendManyRequest, pb.AppendManyResponse]) error {
	to, err := s.door.NewAppendStream(keyOf(ctx))
	if err != nil {
		return connectError(err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	body := ctx.Value(bodyInContext{}).(*countedBody)
	type unanswered struct {
		*startedAppends
		release func()
	}
	queue, room, answered := make(chan unanswered, streamRequests), semaphore.NewWeighted(streamBytes), make(chan struct{})
	go func() {
		defer close(answered)
		for a := range queue {
			if ctx.Err() == nil && stream.Send(s.finishAppends(ctx, a.startedAppends)) != nil {
				cancel()
				_ = body.Close() // which ends the wait for a request
			}
			a.release()
		}
	}()
	defer func() {
		close(queue)
		<-answered
	}()

	for {
		req, err := stream.Receive()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := to.Refusal(); err != nil {
			return connectError(err)
		}
		if err := chargeDecoded(ctx, req); err != nil {
			return err
		}
		a, err := s.startAppends(to, req)
		if err != nil {
			return err
		}
		size := min(a.size, streamBytes)
		if err := room.Acquire(ctx, size); err != nil {
			return err
		}
		uncharge := body.endMessage()
		queue <- unanswered{a, func() {
			uncharge()
			room.Release(size)
		}}
	}
}
