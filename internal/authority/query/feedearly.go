package query

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A client that is behind asks for pages before its program wants them, and a trim, a skip, a recovery or the end of its key may come between.
// So just before it yields such a page, it has the server confirm that the page could still be sent. For that the server
// remembers the page's streams for rememberEarlyFor, and at most maxEarlyStreams for all pages.
const rememberEarlyFor, maxEarlyStreams = 3 * time.Second, 4 << 20

// firstEvent is where a stream's consecutive events in a page begin.
type firstEvent struct {
	shard wire.ShardID
	seq   wire.Seq
}

type earlyPage struct {
	mark      *pb.LogMark // of the state that it was made from
	streams   []firstEvent
	authorize func() error
	expiry    clock.Timer
}

type earlyPages struct {
	mu      sync.Mutex
	byID    map[uint64]*earlyPage
	streams int
}

// rememberEarly returns the page's id, or 0 if there is no room for it.
func (r *Readers) rememberEarly(p *earlyPage) (id uint64) {
	all := &r.early
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.streams+p.cost() > maxEarlyStreams {
		return 0
	}
	if all.byID == nil {
		all.byID = map[uint64]*earlyPage{}
	}
	id = rand.Uint64() | 1
	all.byID[id], all.streams = p, all.streams+p.cost()
	p.expiry = r.cfg.Clock.AfterFunc(rememberEarlyFor, func() { all.take(id) })
	return id
}

func (p *earlyPage) cost() int {
	const overhead = 64
	return cap(p.streams) + overhead
}

func (all *earlyPages) take(id uint64) *earlyPage {
	all.mu.Lock()
	defer all.mu.Unlock()
	p := all.byID[id]
	if p != nil {
		p.expiry.Stop()
		delete(all.byID, id)
		all.streams -= p.cost()
	}
	return p
}

var errOutdated = pb.Errorf(pb.Code_CODE_NOT_FOUND, "the page may be out of date: ask for it again")

// unchanged adds to the check of a key, which also brings the group up to date, that the group still skips what it does now.
func unchanged(group *state.Group, authorize func() error) func() error {
	if group == nil {
		return authorize
	}
	then := *group
	return func() error {
		if err := authorize(); err != nil || group.SkipsLike(&then) {
			return err
		}
		return errOutdated
	}
}

// ConfirmPage fails unless an early page's events are all still kept and wanted, and its key is still good. It comes after a barrier.
func (a Call) ConfirmPage(id uint64) error {
	p := a.early.take(id)
	if p == nil || p.authorize() != nil {
		return errOutdated
	}
	const streamsAtOnce = 1 << 10
	for some := range slices.Chunk(p.streams, streamsAtOnce) {
		if _, err := a.server.View(func(m *state.Machine) error {
			if !m.Keeps(p.mark) || m.LastTrim() > p.mark.GetIndex() && slices.ContainsFunc(some, func(e firstEvent) bool {
				first, _ := m.Bounds(e.shard)
				return e.seq < first
			}) {
				return errOutdated
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}
