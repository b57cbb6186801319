package query

import (
	"cmp"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// follower is a push that waits at the end of a stream.
type follower struct {
	Call
	id   uint64
	name string
	// The push ends if any of these changes.
	shard         wire.ShardID
	epoch, doubts uint64
	rights        *rights
	// These and the Push belong to the stream's lock while the follower is listed there.
	next     wire.Seq
	pushedAt clock.Instant
	// handedBack rings when a pass has taken the follower off the list.
	handedBack wake.Bell
}

// followed is a stream that has followers.
type followed struct {
	id     wire.ShardID
	name   string
	users  int  // guarded by Tailers.mu
	queued bool // for the next pass; likewise

	mu        sync.Mutex
	followers map[*follower]struct{}
	keys      map[uint64]*rights
}

// rights says whether a key could read a stream in the latest pass.
type rights struct {
	good      bool
	followers int
}

// pushStream sends the pages after a read's first, which was made from s. Whatever goes wrong only ends it.
func (a Call) pushStream(id uint64, req *pb.ReadRequest, s stream, next wire.Seq) {
	defer a.pushed.begin(s.id, a.cfg.Clock)()
	f := &follower{Call: a, id: id, name: req.GetShard(), shard: s.id, epoch: s.log.Epochs.ID(), doubts: a.doubts.Load(), next: next, handedBack: wake.NewBell()}
	wait, end := min(time.Duration(req.GetWaitMs())*time.Millisecond, wire.MaxWait), s.end
	for (wait > 0 || f.next < end) && a.awaitRoom() {
		if f.next >= s.end && (!f.follow(wait) || !a.awaitRoom()) {
			return
		}
		var err error
		if s, err = a.lookUp(req, anyMark); err != nil || !f.goesOnIn(s) {
			return
		}
		if f.next < s.end {
			if f.next, err = a.sendEvents(id, s, f.next, req); err != nil {
				return
			}
		}
	}
}

// follow leaves the push to the passes. It returns true if they hand it back, and false if it has had no page for so long.
func (f *follower) follow(wait time.Duration) bool {
	f.pushedAt = f.cfg.Clock.Now()
	stream := f.Tailers.follow(f.shard, f.name)
	defer f.Tailers.unfollow(stream)
	stream.add(f)
	defer stream.remove(f)
	f.Tailers.queue(stream) // it may have grown already

	for left, leader := wait, f.server.UnderLeader(); left > 0 && left <= wait && leader.Err() == nil && f.ctx.Err() == nil; {
		ctx, cancel := f.pollContext(uint32(left.Milliseconds()) + 1)
		back := f.handedBack.Wait(ctx)
		if cancel(); back {
			return true
		}
		stream.mu.Lock()
		left = wait - f.cfg.Clock.Now().Sub(f.pushedAt)
		stream.mu.Unlock()
	}
	return false
}

func (s *followed) add(f *follower) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f.rights = cmp.Or(s.keys[f.key], new(rights))
	f.rights.followers++
	s.followers[f], s.keys[f.key] = struct{}{}, f.rights
}

func (s *followed) authorize(m *state.Machine) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for key, rights := range s.keys {
		rights.good = m.Authorize(key, pb.Role_ROLE_READ, s.name) == nil
	}
}

func (s *followed) remove(f *follower) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.followers, f)
	if f.rights.followers--; f.rights.followers == 0 {
		delete(s.keys, f.key)
	}
}

// goesOnIn reports whether a stream is still the one that the push began in, on a server that has kept up.
func (f *follower) goesOnIn(s stream) bool {
	return s.exists && s.id == f.shard && s.log.Epochs.ID() == f.epoch && f.Readers.doubts.Load() == f.doubts
}
