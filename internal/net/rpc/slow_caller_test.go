package rpc

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A backup takes one set after another, at its client's pace. A node's question then waits behind the bytes that it has sent.
func TestACalleeWaitsForACallerThatIsSlowToTakeItsFrames(t *testing.T) {
	const typeBytes, typeQuestion = TypeUser, TypeUser + 1
	synctest.Test(t, func(t *testing.T) {
		network := transport.New(transport.Config{Cluster: "test", Self: 1, SelfAddr: "self"})
		defer network.Close()
		calls := 0
		network.Handle(transport.Storage, func(conn net.Conn, _ uint64) {
			Serve(t.Context(), clock.System{}, conn, func(_ context.Context, c *Conn, _ wire.Type, _ []byte) ([]byte, error) {
				calls++
				_, _, _ = c.Send(typeBytes), c.Send(typeQuestion), c.Send(typeBytes) // or else Next fails too
				_, answer, err := c.Next()
				return answer, err
			})
		})
		client := Client{Net: network, Clock: clock.System{}, Service: transport.Storage}
		defer client.Close()
		for range 2 {
			var result string
			err := client.Do(t.Context(), &pb.Member{Id: 1}, Call{Type: TypeUser,
				Frame: func(c *Conn, kind wire.Type, _ []byte) error {
					if kind == typeQuestion {
						return c.Send(typeQuestion, []byte("rows"))
					}
					time.Sleep(time.Hour)
					return nil
				},
				Result: func(body []byte) error {
					result = string(body)
					return nil
				}})
			if err != nil || result != "rows" {
				t.Fatalf("the result is %q: %v", result, err)
			}
		}
		if calls != 2 {
			t.Errorf("the callee took two calls for %d", calls)
		}
	})
}
