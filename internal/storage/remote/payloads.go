package remote

import (
	"context"

	"github.com/driftproof/driftproof/internal/net/rpc"
	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Claims fetches the blocks of payloads that storage nodes hold for pages of the feed. It is safe for concurrent use.
type Claims struct{ client rpc.Client }

// NewClaims connects as needed.
func NewClaims(network *transport.Network, clk clock.Clock) *Claims {
	return &Claims{rpc.Client{Net: network, Clock: clk, Service: transport.Payloads}}
}

// Claim passes the block of a pb.PayloadRef to take, which must not keep it. A block can be claimed only once.
func (c *Claims) Claim(ctx context.Context, from *pb.Member, secret []byte, take func(block []byte)) error {
	return c.client.Do(ctx, from, rpc.Call{Type: rpc.TypeUser, Request: secret, Impatient: true, Result: func(block []byte) error {
		take(block)
		return nil
	}})
}

// Close ends the connections.
func (c *Claims) Close() { c.client.Close() }
