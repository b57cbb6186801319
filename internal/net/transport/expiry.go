package transport

import (
	"bytes"
	"context"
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
	"github.com/driftproof/driftproof/internal/version"
)

// timeFiles keep the two results of security.Node.SavedTimes.
var timeFiles = [2]string{"agreed-time", "agreed-floor"}

// ExpiredBefore is security.Node's in Unix seconds, or 0 without TLS. Steps count only from version 8 on, since an earlier
// node would keep a wrong time after the clocks were corrected.
func (n *Network) ExpiredBefore() int64 {
	if n.config.TLS == nil {
		return 0
	}
	return n.config.TLS.ExpiredBefore(n.Versions().Current() >= version.V8).Unix()
}

// RefuseExpired takes the servers' time. Call it each second. It closes the connections whose certificates had ended
// by the call before, so that the other nodes hear the servers' clocks before they are cut off from them.
func (n *Network) RefuseExpired(told security.ServersTime) {
	own := n.config.TLS
	if own == nil {
		return
	}
	agreed, firstEnd, connected := own.Agreed(), own.Expires(), n.bars.connected()
	for _, who := range connected {
		if who.Server != 0 && who.end.Before(firstEnd) {
			firstEnd = who.end
		}
	}
	if own.Hear(told, firstEnd); own.Agreed().After(agreed) && own.Expired() != "" {
		n.config.Logger.Error("this node " + own.Expired())
	}
	for conn, who := range connected {
		if (agreed.After(who.end) || agreed.After(own.Expires())) && own.VerifyPeer(who.chain) != nil {
			go conn.Close()
		}
	}
}

func (b *bars) connected() map[io.Closer]*peer {
	b.mu.Lock()
	defer b.mu.Unlock()
	return maps.Clone(b.peers)
}

// Expired is security.Node's, or "" without TLS.
func (n *Network) Expired() string {
	if n.config.TLS == nil {
		return ""
	}
	return n.config.TLS.Expired()
}

// ExpiringSoon names this node and those connected to it whose certificates are due for renewal by the agreed time, as a reason of the status.
func (n *Network) ExpiringSoon() (reasons []string) {
	own := n.config.TLS
	if own == nil {
		return nil
	}
	agreed, names := own.Agreed(), map[string]bool{}
	var ends []time.Time
	note := func(name string, due, end time.Time) {
		if agreed.After(due) {
			names[name], ends = true, append(ends, end)
		}
	}
	note(fmt.Sprint("node ", n.config.Self), own.Due(), own.Expires())
	newest := map[uint64]*peer{} // a connection that a node has closed at its renewal stays listed while it is idle
	for _, who := range n.bars.connected() {
		if other := newest[who.holder]; other == nil || who.serial > other.serial {
			newest[who.holder] = who
		}
	}
	for _, who := range newest {
		name := fmt.Sprint("node ", who.Server)
		if host, _, _ := net.SplitHostPort(who.remote.String()); who.Server == 0 {
			name = "a gateway at " + host
		}
		note(name, who.due, who.end)
	}
	if len(names) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("the certificates of %s expire soon, from %s UTC on, and are then refused: run `driftproof cert renew`",
		strings.Join(slices.Sorted(maps.Keys(names)), ", "), slices.MinFunc(ends, time.Time.Compare).UTC().Format(time.DateTime))}
}

// KeepAgreedTime has a node keep the agreed time in its folder, and go by it from its start. Call it before anything is dialled or served.
func (n *Network) KeepAgreedTime(folder disk.FS) (stop func()) {
	own := n.config.TLS
	if own == nil {
		return func() {}
	}
	var kept [2][]byte
	for i, file := range timeFiles {
		var err error
		if kept[i], err = disk.ReadIfPresent(folder, file); err != nil {
			n.config.Logger.Warn("cannot read the time by which certificates have expired", "err", err)
		}
	}
	if own.RestoreTimes(kept[0], kept[1]); own.Expired() != "" {
		n.config.Logger.Error("this node " + own.Expired())
	}
	save := func() {
		heard, floor := own.SavedTimes()
		for i, latest := range slices.Backward([][]byte{heard, floor}) { // a time without its floor could outlast a correction
			if latest == nil || bytes.Equal(latest, kept[i]) {
				continue
			} else if disk.WriteFile(folder, timeFiles[i], latest) != nil {
				return // it is tried again
			}
			kept[i] = latest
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
