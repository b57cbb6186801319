package transport

import (
	"bytes"
	"context"
	"crypto/x509"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

const agreedTimeFile = "agreed-time"

// ExpiredBefore is security.Node's in Unix seconds, or 0 without TLS.
func (n *Network) ExpiredBefore() int64 {
	if n.config.TLS == nil {
		return 0
	}
	return n.config.TLS.ExpiredBefore().Unix()
}

// RefuseExpired takes the ExpiredBefore that most servers have reached, or 0. Call it each second. It closes the connections whose
// certificates had ended by the call before, so that the other nodes hear the servers' clocks before they are cut off from them.
func (n *Network) RefuseExpired(before int64) {
	own := n.config.TLS
	if own == nil {
		return
	}
	agreed := own.Agreed()
	if own.RefuseExpired(before) && own.Expired() != "" {
		n.config.Logger.Error("this node " + own.Expired())
	}
	for conn, who := range n.bars.connected() {
		if (agreed.After(who.end()) || agreed.After(own.Expires())) && own.VerifyPeer(who.chain) != nil {
			go conn.Close()
		}
	}
}

func (b *bars) connected() map[io.Closer]*peer {
	b.mu.Lock()
	defer b.mu.Unlock()
	return maps.Clone(b.peers)
}

func (p *peer) end() time.Time {
	return slices.MinFunc(p.chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}

// Expired is security.Node's, or "" without TLS.
func (n *Network) Expired() string {
	if n.config.TLS == nil {
		return ""
	}
	return n.config.TLS.Expired()
}

// ExpiringSoon names this node and those connected to it whose certificates end within security.WarnWithin of the agreed time, as a reason of the status.
func (n *Network) ExpiringSoon() (reasons []string) {
	own := n.config.TLS
	if own == nil {
		return nil
	}
	limit := own.Agreed().Add(security.WarnWithin)
	first, names := limit, map[string]bool{}
	note := func(name string, end time.Time) {
		if end.Before(limit) {
			names[name], first = true, slices.MinFunc([]time.Time{first, end}, time.Time.Compare)
		}
	}
	note(fmt.Sprint("node ", n.config.Self), own.Expires())
	for _, who := range n.bars.connected() {
		if host, _, _ := net.SplitHostPort(who.remote.String()); who.Server == 0 {
			note("a gateway at "+host, who.end())
		} else {
			note(fmt.Sprint("node ", who.Server), who.end())
		}
	}
	if len(names) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("the certificates of %s expire soon, from %s UTC on, and are then refused: run `driftproof cert renew`",
		strings.Join(slices.Sorted(maps.Keys(names)), ", "), first.UTC().Format(time.DateTime))}
}

// KeepAgreedTime has a node keep the agreed time in its folder, and go by it from its start. Call it before anything is dialled or served.
func (n *Network) KeepAgreedTime(folder disk.FS) (stop func()) {
	own := n.config.TLS
	if own == nil {
		return func() {}
	}
	kept, err := disk.ReadIfPresent(folder, agreedTimeFile)
	if err != nil {
		n.config.Logger.Warn("cannot read the time by which certificates have expired", "err", err)
	}
	if own.RestoreTime(kept); own.Expired() != "" {
		n.config.Logger.Error("this node " + own.Expired())
	}
	save := func() {
		latest := own.SavedTime()
		if latest == nil || bytes.Equal(latest, kept) {
			return
		}
		err := disk.Replace(folder, agreedTimeFile, func(w io.Writer) error {
			_, err := w.Write(latest)
			return err
		})
		if err == nil { // or else it is tried again
			kept = latest
		}
	}
	ctx, cancel := context.WithCancel(n.ctx)
	var saving sync.WaitGroup
	saving.Go(func() {
		clock.Every(ctx, n.config.Clock, time.Second, save)
		save()
	})
	return func() {
		cancel()
		saving.Wait()
	}
}
