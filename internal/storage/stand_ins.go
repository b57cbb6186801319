package storage

import (
	"errors"
	"slices"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/plan"
)

// A disk that comes back after its loss was accepted has runs where its peers have a stand-in. Those do not fit what came later,
// so the node takes the stand-in too. See journal/bugs/disk-back-after-accept-loss-never-merges.md.

// standInSearch has the peers whose runs the node has seen in one incarnation.
type standInSearch struct {
	incarnation uint64
	seen        []uint64
}

var errNoStandIn = errors.New("it is a merged run")

// takeStandIns goes through each peer's runs once.
func (r round) takeStandIns() {
	search := &r.standIns
	if search.incarnation != r.incarnation {
		*search = standInSearch{incarnation: r.incarnation}
	}
	if r.through <= catalog.Origin || r.settled().Reach(catalog.Origin) < r.through {
		return
	}
	r.mu.Lock()
	up := r.watcher.peerViews(r.cfg.Clock.Now())
	r.mu.Unlock()
	for _, peer := range r.peers() {
		id := peer.GetId()
		if slices.ContainsFunc(up, func(p plan.Peer) bool { return p.ID == id }) && !slices.Contains(search.seen, id) && r.takeStandInsOf(peer) {
			search.seen = append(search.seen, id)
		}
	}
}

func (r round) takeStandInsOf(peer *pb.Member) (done bool) {
	theirs, _, err := r.ask(r.ctx, peer, &pb.ListRuns{Through: r.through})
	done = err == nil && theirs.Runs.Reach(catalog.Origin) >= r.through
	for _, offer := range theirs.Runs {
		own := r.settled().Overlap(offer.After, offer.Through)
		if offer.Level != topLevel || offer.Events > 0 && (offer.Archived || offer.Bytes > lastCopyBytes) || offer.Digest == 0 || len(own) == 0 || own.Joined(topLevel) != offer.Extent ||
			len(own) == 1 && own[0].Level == topLevel && own[0].Events <= offer.Events {
			continue
		}
		c := r.claim(own)
		if c == nil {
			return false
		}
		err := job{set: r.set, ctx: r.ctx, from: peer, progressed: func() {}}.fetch(offer, func(d *catalog.Draft) error {
			h, err := d.Hold()
			if err != nil {
				return err
			}
			defer h.Release()
			if len(h.Cuts()) > 0 {
				return errNoStandIn
			}
			return d.Verify(r.ctx)
		})
		r.release(c)
		done = done && (err == nil || errors.Is(err, errNoStandIn))
	}
	return done
}
