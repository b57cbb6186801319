package storage

import (
	"maps"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/bundlelog"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/plan"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/version"
)

// A node may take an archived run's index or name at any time, from the archive, a peer or its ledger. This file alone says when the
// bundles may go for it.

// replacedThrough returns how far the node's runs and some peers' replace its bundles from an index on, with no hole. It needs s.mu.
func (s *set) replacedThrough(after, through uint64, offers []catalog.Runs) uint64 {
	for moved := true; moved && after < through; {
		moved = false
		for _, runs := range append([]catalog.Runs{s.runs()}, offers...) {
			if r, ok := runs.Next(after); ok && s.replacesBundles(r) {
				after, moved = r.Through, true
			}
		}
	}
	return after
}

// replacesBundles is false for the index or the name of a run, which show no more than that the archive held its events once. It needs s.mu.
func (s *set) replacesBundles(r catalog.Run) bool {
	return !r.Archived || r.Events == 0 || s.readBack[r.Info] || s.id != 0 && s.began.excludes(r, s.runs())
}

// offers returns the peers' runs that may replace bundles. A storage node waits for its own copies, unless it is short of space. It needs s.mu.
func (s *set) offers(peers []plan.Peer, short bool) (offers []catalog.Runs) {
	for _, peer := range peers {
		if s.id == 0 {
			offers = append(offers, peer.Runs) // a ledger that is catching up cannot judge a run that ends past it
		} else if short {
			offered, _ := s.chain.Judge(peer.Runs)
			offers = append(offers, offered)
		}
	}
	return offers
}

// presentOffers needs s.mu.
func (s *set) presentOffers() []catalog.Runs {
	return s.offers(s.watcher.peerViews(s.cfg.Clock.Now()), s.short.Load())
}

// beginLastCopies needs s.mu.
func (s *set) beginLastCopies(state *pb.SetState) {
	if s.readBack = map[run.Info]bool{}; s.id != 0 {
		s.began = s.bundleSpan(state)
		s.lastCopies = []lastCopies{{after: catalog.Origin, through: state.GetSealed(), named: bundlelog.Windows{End: state.GetSealedWindows()}}}
	}
}

const readBackEvery, readAgainAfter = 500 * time.Millisecond, 2 * time.Second

// readObjectsBack lets archived runs replace bundles.
func (s *set) readObjectsBack() {
	failedAt := map[run.Info]clock.Instant{}
	clock.Every(s.ctx, s.cfg.Clock, readBackEvery, func() {
		maps.DeleteFunc(failedAt, func(_ run.Info, at clock.Instant) bool { return s.cfg.Clock.Now().Sub(at) >= readAgainAfter })
		for s.ctx.Err() == nil {
			r := s.nextToReadBack(failedAt)
			if !r.Archived {
				return
			} else if s.archiver.ReadBack(s.ctx, r) == nil || s.short.Load() && s.peerReadsBack(r) {
				s.noteReadBack(r.Info)
			} else {
				failedAt[r.Info] = s.cfg.Clock.Now()
			}
		}
	})
}

// peerReadsBack has the peers try an object in turn. A server whose log cannot go on may not know where the archive is.
func (s *set) peerReadsBack(r catalog.Run) bool {
	return s.peersReadBack() && slices.ContainsFunc(s.watcher.peersUpFirst(), func(peer *pb.Member) bool {
		node := Dial(s.cfg.Net, s.cfg.Clock, &pb.SetMember{Id: peer.GetId(), PeerAddr: peer.GetPeerAddr()})
		defer node.Close()
		_, err := node.ReadBack(s.ctx, s.id, r.After, r.Through)
		return err == nil
	})
}

func (s *set) peersReadBack() bool {
	return s.cfg.Net != nil && s.cfg.Net.Versions().Current() >= version.V8
}

// nextToReadBack goes by the peers' names only on a disk that is short of space, which may never have the room for an index.
func (s *set) nextToReadBack(failed map[run.Info]clock.Instant) catalog.Run {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.lastCopies) == 0 && s.unsaved == (lastCopies{}) {
		return catalog.Run{}
	}
	offers := s.presentOffers()
	lists := []catalog.Runs{s.runs()}
	if s.short.Load() {
		lists = append(lists, offers...)
	}
	for _, c := range append(slices.Clip(s.lastCopies), s.unsaved) {
		after := s.replacedThrough(c.after, c.through, offers)
		for _, runs := range lists {
			r, ok := runs.Next(after)
			if _, rests := failed[r.Info]; ok && r.Archived && !rests && after < c.through {
				return r
			}
		}
	}
	return catalog.Run{}
}

func (s *set) noteReadBack(info run.Info) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.state != nil {
		s.readBack[info] = true
		s.toPlan.Ring()
	}
}
