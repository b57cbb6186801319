package web

import (
	"context"
	"net/http/httptest"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"github.com/driftproof/driftproof/internal/pb"
)

func TestBodiesShareABudgetThatSmallCallsPass(t *testing.T) {
	for name, protocol := range map[string]connect.ClientOption{"json": connect.WithProtoJSON(), "grpc": connect.WithGRPC(), "gzip": connect.WithSendGzip()} {
		t.Run(name, func(t *testing.T) {
			const path = "/test.Test/Append"
			budget, began, release := &bodyBudget{limit: 10 << 20}, make(chan struct{}), make(chan struct{})
			server := httptest.NewUnstartedServer(budget.guard(connect.NewUnaryHandlerSimple(path,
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
			budget.used.Add(budget.limit)
			if err := call(3, 100); err != nil {
				t.Errorf("a small call gave %v", err)
			}
			budget.used.Add(-budget.limit)
			close(release)
			first.Wait()
			if server.Close(); budget.used.Load() != 0 {
				t.Errorf("%d bytes are still counted", budget.used.Load())
			}
		})
	}
}
