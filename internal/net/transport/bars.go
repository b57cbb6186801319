package transport

import (
	"context"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// A list of bars, in a frame and in a storage node's file, is a version u8 and then each holder as a u64.
// Damage needs no check, since the leader replaces the list every few seconds.
const (
	typeBars    wire.Type = 253
	barsFile              = "barred"
	barsVersion           = 1
)

// bars refuses the certificates of nodes that have left the cluster, by their security.Holder. Without TLS a node can claim any
// id, and nobody is barred.
type bars struct {
	mu      sync.Mutex
	holders []uint64
	// peers has who is at the other end of each connection, whichever node has dialled it.
	peers    map[io.Closer]*peer
	admitted uint64
	// reloads counts those that fail the handshakes under way, and droppedCAs those that have ended the trust in a CA. They change under mu.
	reloads, droppedCAs atomic.Uint64
	// self says that another node has refused this one.
	self atomic.Bool
}

// Bar sets who is refused from now on, and closes the connections that they have dialled. The list must not be changed.
func (n *Network) Bar(holders []uint64) {
	b := &n.bars
	b.mu.Lock()
	defer b.mu.Unlock()
	if slices.Equal(holders, b.holders) {
		return
	}
	b.holders = holders
	for conn, who := range b.peers {
		if who.dialledUs && slices.Contains(holders, who.holder) {
			go conn.Close() // closing TLS may block for a while
		}
	}
}

// closeUntrusted closes the connections whose certificates no trusted CA has signed.
func (n *Network) closeUntrusted() {
	n.bars.mu.Lock()
	n.bars.droppedCAs.Add(1)
	n.bars.reloads.Add(1)
	peers := maps.Clone(n.bars.peers)
	n.bars.mu.Unlock()
	for conn, who := range peers {
		if n.config.TLS.VerifyPeer(who.chain) != nil {
			go conn.Close()
		}
	}
}

// reconnect closes all connections, since the peers know them by an earlier certificate, with its end and its holder.
func (n *Network) reconnect() {
	n.bars.mu.Lock()
	defer n.bars.mu.Unlock()
	n.bars.reloads.Add(1)
	for conn := range n.bars.peers {
		go conn.Close()
	}
}

// UsesTLS reports whether a bar can keep anybody out.
func (n *Network) UsesTLS() bool { return n.config.TLS != nil }

// DroppedCAs returns how often the node has stopped trusting a CA since it started.
func (n *Network) DroppedCAs() uint64 { return n.bars.droppedCAs.Load() }

// Barred reports whether another node has refused this one for having left the cluster.
func (n *Network) Barred() bool { return n.bars.self.Load() }

// admit refuses a barred caller. It remembers any other peer until forget is called. A barred node may still be dialled,
// as it is before it is put in a set again.
func (b *bars) admit(conn net.Conn, who *peer) error {
	if who == nil {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if who.dialledUs && slices.Contains(b.holders, who.holder) {
		return pb.Errorf(pb.Code_CODE_UNAUTHENTICATED, "the certificate of %v is barred, since that node was removed or the certificate revoked: stop the node", who.Identity)
	}
	if who.reloads != b.reloads.Load() {
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the TLS files changed during the handshake")
	}
	if b.peers == nil {
		b.peers = map[io.Closer]*peer{}
	}
	b.admitted++
	b.peers[conn], who.serial = who, b.admitted
	return nil
}

func (b *bars) forget(conn io.Closer) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.peers, conn)
}

// peer is who a certificate says that the other end is.
type peer struct {
	security.Identity
	holder    uint64
	chain     []*x509.Certificate
	due, end  time.Time // of the certificates in it that are needed
	reloads   uint64    // the count from before the chain was checked
	serial    uint64    // grows with each connection that is admitted
	remote    net.Addr
	dialledUs bool
}

// TellBars gives a storage node this node's list. The caller repeats that, so a failure does not matter.
func (n *Network) TellBars(ctx context.Context, to *pb.Member) {
	if _, reached := n.clones.answerer(to.GetId()); n.config.TLS == nil || !reached {
		return
	}
	ctx, cancel := clock.WithTimeout(ctx, n.config.Clock, handshakeTimeout)
	defer cancel()
	conn, err := n.Dial(ctx, to, barring)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	list := []byte{barsVersion}
	n.bars.mu.Lock()
	for _, holder := range n.bars.holders {
		list = binary.LittleEndian.AppendUint64(list, holder)
	}
	n.bars.mu.Unlock()
	_, _ = conn.Write(wire.AppendFrame(nil, typeBars, list))
}

// FollowBars has a storage node take the lists that it is told, and keep the latest in its folder. Call it before Serve.
func (n *Network) FollowBars(folder disk.FS) {
	kept, err := disk.ReadFile(folder, barsFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.config.Logger.Warn("cannot read which certificates are barred", "err", err)
	}
	n.barList(kept)
	var writing sync.Mutex
	n.Handle(barring, func(conn net.Conn, _ uint64) {
		t, list, err := wire.NewReader(conn).Next()
		if _ = conn.Close(); err != nil || t != typeBars || !n.barList(list) || !writing.TryLock() { // a hung disk must not pile up lists
			return
		}
		defer writing.Unlock()
		if slices.Equal(list, kept) {
			return
		}
		err = disk.WriteFile(folder, barsFile, list)
		if err == nil {
			kept = list
		}
	})
}

func (n *Network) barList(list []byte) (valid bool) {
	if len(list)%8 != 1 || list[0] != barsVersion {
		return false
	}
	var holders []uint64
	for holder := range slices.Chunk(list[1:], 8) {
		holders = append(holders, binary.LittleEndian.Uint64(holder))
	}
	n.Bar(holders)
	return true
}
