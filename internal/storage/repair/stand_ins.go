package repair

import (
	"context"
	"errors"
	"slices"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
)

// A disk that comes back after its loss was accepted has runs where its peers have a stand-in. Those do not fit what came later,
// so the node takes the stand-in too. See journal/bugs/disk-back-after-accept-loss-never-merges.md.

// maxStandInBytes is more than the bundles from which one stand-in is made.
const maxStandInBytes = 6 * 256 << 20

var errNoStandIn = errors.New("it is a merged run")

// TakeStandIns goes once through each peer's runs up to a sealed cut.
func (rp *Repairer) TakeStandIns(ctx context.Context, through uint64) {
	if through <= catalog.Origin || rp.Set.Settled().Reach(catalog.Origin) < through {
		return
	}
	peers, up := rp.Set.Peers()
	for _, peer := range peers[:up] {
		if !slices.Contains(rp.searched, peer.GetId()) && rp.takeStandInsOf(ctx, peer, through) {
			rp.searched = append(rp.searched, peer.GetId())
		}
	}
}

func (rp *Repairer) takeStandInsOf(ctx context.Context, peer *pb.Member, through uint64) (done bool) {
	const top = catalog.TopLevel
	theirs, err := rp.Set.List(ctx, peer, 0, through)
	done = err == nil && theirs.Reach(catalog.Origin) >= through
	for _, offer := range theirs {
		own := rp.Set.Settled().Overlap(offer.After, offer.Through)
		if offer.Level != top || offer.Events > 0 && (offer.Archived || offer.Bytes > maxStandInBytes) || offer.Digest == 0 || len(own) == 0 || own.Joined(top) != offer.Extent ||
			len(own) == 1 && own[0].Level == top && own[0].Events <= offer.Events {
			continue
		}
		if slices.ContainsFunc(own, rp.Set.AwaitsErasure) {
			return false
		}
		c := rp.Set.Claim(own)
		if c == nil {
			return false
		}
		draft, err := rp.Set.Download(ctx, peer, offer, func(d *catalog.Draft) error {
			h, err := d.Hold()
			if err != nil {
				return err
			}
			defer h.Release()
			if len(h.Cuts()) > 0 {
				return errNoStandIn
			}
			return d.Verify(ctx)
		})
		if err == nil {
			err = rp.Set.Install(draft)
		}
		c.Release()
		done = done && (err == nil || errors.Is(err, errNoStandIn))
	}
	return done
}
