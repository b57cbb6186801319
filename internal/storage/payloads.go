package storage

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/net/rpc"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A server needs only the heads of a page's events, to add names and apply trims and keys. So a node keeps a large page's payloads
// and gives the server a reference, which the reader then claims through its door. They pass no voter, and the next page need not wait for them.
const (
	// Fewer than defaultRefBytes of payloads take less time to send along than the claim would take.
	defaultRefBytes = 256 << 10
	// A node holds payloads for holdPayloadsFor. Past maxHeldBytes, they go with their pages.
	holdPayloadsFor, maxHeldBytes = 3 * time.Second, 256 << 20
)

type payloadSecret [16]byte

// heldPayloads are those that wait to be claimed. They are compressed only then, since some never are.
type heldPayloads struct {
	mu       sync.Mutex
	bySecret map[payloadSecret]heldPage
	bytes    int
}

type heldPage struct {
	*pageCoder
	expiry clock.Timer
}

// hold takes over a page for its payloads, and returns their secret. It returns nil if they are few, or there is no room.
func (n *Node) hold(page *pageCoder) []byte {
	h := &n.held
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(page.payloads) < n.cfg.RefBytes || h.bytes+cap(page.payloads) > maxHeldBytes {
		return nil
	}
	var secret payloadSecret
	_, _ = rand.Read(secret[:]) // it never fails
	if h.bySecret == nil {
		h.bySecret = map[payloadSecret]heldPage{}
	}
	h.bytes += cap(page.payloads)
	h.bySecret[secret] = heldPage{page, n.cfg.Clock.AfterFunc(holdPayloadsFor, func() { h.take(secret[:]) })}
	return secret[:]
}

// take removes a page, or returns nil if there is none.
func (h *heldPayloads) take(secret []byte) *pageCoder {
	var key payloadSecret
	copy(key[:], secret)
	h.mu.Lock()
	defer h.mu.Unlock()
	page, ok := h.bySecret[key]
	if ok {
		page.expiry.Stop()
		delete(h.bySecret, key)
		h.bytes -= cap(page.payloads)
	}
	return page.pageCoder
}

// claim returns held payloads as a block of wire.Pack.
func (n *Node) claim(secret []byte) ([]byte, error) {
	page := n.held.take(secret)
	if page == nil {
		return nil, unavailable(errors.New("a page's payloads were claimed too late, or twice"))
	}
	defer pageCoders.Put(page)
	return slices.Clone(page.pack(page.payloads)), nil
}

func (n *Node) serveClaims(conn net.Conn, from uint64) {
	rpc.Serve(n.ctx, n.cfg.Clock, conn, func(ctx context.Context, _ *rpc.Conn, _ wire.Type, secret []byte) (block []byte, err error) {
		err = n.readers.Do(ctx, from, func(context.Context) (err error) {
			block, err = n.claim(secret)
			return err
		})
		return block, err
	})
}
