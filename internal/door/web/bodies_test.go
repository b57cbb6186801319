package web

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

func TestBodiesShareABudgetThatSmallCallsPass(t *testing.T) {
	for name, protocol := range map[string]connect.ClientOption{"json": connect.WithProtoJSON(), "grpc": connect.WithGRPC(), "gzip": connect.WithSendGzip()} {
		t.Run(name, func(t *testing.T) {
			const path = "/test.Test/Append"
			budget, began, release := &bodyBudget{limit: 10 << 20}, make(chan struct{}), make(chan struct{})
			server := httptest.NewUnstartedServer(budget.guard(clock.System{}, connect.NewUnaryHandlerSimple(path,
				func(_ context.Context, req *pb.AppendRequest) (*pb.Done, error) {
					if req.GetSeq() == 1 {
						close(began)
						<-release
					}
					return &pb.Done{}, nil
				})))
			server.EnableHTTP2 = true
			server.StartTLS()
			call := func(seq uint64, size int, options ...connect.ClientOption) error {
				_, err := connect.NewClient[pb.AppendRequest, pb.Done](server.Client(), server.URL+path, options...).
					CallUnary(t.Context(), connect.NewRequest(&pb.AppendRequest{Seq: seq, Events: [][]byte{make([]byte, size)}}))
				return err
			}

			const large = 5<<20 + 64<<10
			var first sync.WaitGroup
			first.Go(func() {
				if err := call(1, large, protocol); err != nil {
					t.Error(err)
				}
			})
			<-began
			if err := call(2, large, protocol); connect.CodeOf(err) != connect.CodeUnavailable {
				t.Errorf("a second large call gave %v", err)
			}
			budget.add(holder{}, budget.limit)
			if err := call(3, 100); err != nil {
				t.Errorf("a small call gave %v", err)
			}
			budget.add(holder{}, -budget.limit)
			close(release)
			first.Wait()
			if server.Close(); budget.used != 0 {
				t.Errorf("%d bytes are still counted", budget.used)
			}
		})
	}
}

func TestAFloodOfBodiesLeavesRoomForOthers(t *testing.T) {
	for _, size := range []int64{4 << 20, 8 << 10} {
		budget := &bodyBudget{limit: maxBodiesBytes}
		for i := 0; ; i++ {
			if flooder := (holder{fmt.Sprint(i), 1}); !budget.add(flooder, size) {
				budget.add(flooder, -size)
				break
			}
		}
		if size > 1<<20 && !budget.add(holder{"another connection", 1}, 100<<10) || !budget.add(holder{"another key's", 2}, maxRequestBytes) {
			t.Errorf("bodies of %d bytes have left no room", size)
		}
		if budget.add(holder{"another key's", 2}, maxBodiesBytes/4) {
			t.Errorf("%d bytes were let in", budget.used)
		}
	}
}

func TestACompressedRequestThatWaitsCountsForItsRealSize(t *testing.T) {
	const path = "/test.Test/Append"
	budget, waiting, release := &bodyBudget{limit: 10 << 20}, make(chan error), make(chan struct{})
	server := httptest.NewServer(budget.guard(clock.System{}, connect.NewUnaryHandlerSimple(path, func(context.Context, *pb.AppendRequest) (*pb.Done, error) {
		waiting <- nil
		<-release
		return &pb.Done{}, nil
	}, connect.WithInterceptors(connect.UnaryInterceptorFunc(chargingItems)))))
	defer server.Close()
	defer close(release)
	for i := range 200 {
		go func() {
			if _, err := connect.NewClient[pb.AppendRequest, pb.Done](server.Client(), server.URL+path, connect.WithSendGzip()).
				CallUnary(t.Context(), connect.NewRequest(&pb.AppendRequest{Events: [][]byte{make([]byte, 20_000)}})); connect.CodeOf(err) == connect.CodeUnavailable {
				waiting <- err
			}
		}()
		if err := <-waiting; err != nil {
			t.Fatalf("call %d: %v", i, err)
		}
	}
}

// deadlines notes how a handler moves its read deadline.
type deadlines struct {
	http.ResponseWriter
	last time.Time
}

func (d *deadlines) SetReadDeadline(at time.Time) error {
	d.last = at
	return nil
}

type steadyManual struct{ *clock.Manual }

func (c steadyManual) Steady() clock.Clock { return c }

func TestABodyMayTakeAnyTimeWhileItArrives(t *testing.T) {
	clk := steadyManual{new(clock.Manual)}
	w := &deadlines{last: clk.Wall().Add(bodySilence)}
	(&bodyBudget{limit: maxBodiesBytes}).guard(clk, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		for err := error(nil); err == nil; clk.Advance(bodySilence / 2) {
			if _, err = r.Body.Read(make([]byte, 10)); w.last.Sub(clk.Wall()).Round(10*time.Second) != bodySilence {
				t.Fatalf("a read was given %v", w.last.Sub(clk.Wall()))
			}
		}
		atEnd := w.last
		if _, err := r.Body.Read(make([]byte, 10)); err != io.EOF || !w.last.Equal(atEnd) {
			t.Errorf("a read after the end gave %v, or set a deadline that would cut off the reply", err)
		}
	})).ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/", strings.NewReader(strings.Repeat("x", 100))))
}
