package controller

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/salvage"
)

// inventory is the runs and bundles that one set's nodes hold. All nodes list their runs, and then share the reading.
// A run never changes, so it is read once, however many nodes have it and however often they are asked.
type inventory struct {
	mu   sync.Mutex
	read map[runID]bool
	// These are as of the latest take. unasked has the nodes that have listed a run, and have not been asked to read it.
	bundles map[uint64]bool
	objects surveyedObjects
	unasked map[runID][]uint64
	// unusable has a node for each run of which there is such a copy: see salvage.CopyUnusable.
	unusable map[run.Extent]uint64
}

type runID struct {
	run.Extent
	sum uint32
}

// take asks a set's nodes what they hold, and passes on what they read.
func (inv *inventory) take(ctx context.Context, src query.Source, node func(*pb.SetMember) storage.Salvager, yield func(salvage.Holding)) error {
	if inv.read == nil {
		inv.read = map[runID]bool{}
	}
	maps.DeleteFunc(inv.read, func(id runID, _ bool) bool { return inv.objects.unread[id.Extent] != nil }) // it may be back
	inv.bundles, inv.objects, inv.unasked = map[uint64]bool{}, surveyedObjects{}, map[runID][]uint64{}
	inv.unusable = map[run.Extent]uint64{}
	from := func(m *pb.SetMember) func(salvage.Holding) {
		return func(h salvage.Holding) {
			inv.note(m.GetId(), h)
			yield(h)
		}
	}
	err := onEachNode(ctx, src, func(ctx context.Context, m *pb.SetMember) error {
		return node(m).Survey(ctx, src.Set, src.At, from(m))
	})
	for shares := inv.share(); err == nil && len(shares) > 0; shares = inv.share() {
		err = onEachNode(ctx, src, func(ctx context.Context, m *pb.SetMember) error {
			if len(shares[m.GetId()]) == 0 {
				return nil
			}
			return node(m).SurveyRuns(ctx, src.Set, shares[m.GetId()], from(m))
		})
	}
	return err
}

func (inv *inventory) note(node uint64, h salvage.Holding) {
	inv.mu.Lock()
	defer inv.mu.Unlock()
	id := runID{h.Extent, h.Sum}
	inv.unasked[id] = slices.DeleteFunc(inv.unasked[id], func(other uint64) bool { return other == node })
	if h.Object == salvage.CopyUnusable {
		inv.unusable[h.Extent] = node
		return
	} else if h.Listed {
		inv.unasked[id] = append(inv.unasked[id], node)
		return
	}
	if inv.objects.add(h); h.Bundle {
		inv.bundles[h.Through] = true
	} else if h.Object != salvage.ObjectAndIndexMissing {
		inv.read[id] = true
	}
}

// share gives each run that has yet to be read to one of its nodes, in long stretches. A run whose object some node cannot read
// goes to each of them in turn, since another may find the object or have a whole copy.
func (inv *inventory) share() map[uint64][]run.Extent {
	maps.DeleteFunc(inv.unasked, func(_ runID, nodes []uint64) bool { return len(nodes) == 0 })
	wanted := slices.DeleteFunc(slices.Collect(maps.Keys(inv.unasked)), func(id runID) bool {
		return inv.read[id] && inv.objects.unread[id.Extent] == nil
	})
	slices.SortFunc(wanted, func(a, b runID) int { return cmp.Compare(a.After, b.After) })
	shares := map[uint64][]run.Extent{}
	for i, id := range wanted {
		nodes := slices.Sorted(slices.Values(inv.unasked[id]))
		pick := i * len(nodes) / len(wanted)
		shares[nodes[pick]] = append(shares[nodes[pick]], id.Extent)
		inv.unasked[id] = slices.Delete(nodes, pick, pick+1)
	}
	return shares
}

// extents returns those of the runs that have been read.
func (inv *inventory) extents() (all []run.Extent) {
	for id := range inv.read {
		all = append(all, id.Extent)
	}
	return all
}

// checkNoneUnusable fails if a lost piece's stand-in would replace a damaged copy, some of whose events may still be read.
func (v *survey) checkNoneUnusable() error {
	for _, p := range v.lost {
		for extent, node := range v.sets[p.set].unusable {
			if extent.After < p.Through && p.After < extent.Through {
				return pb.Errorf(pb.Code_CODE_REFUSED, "nothing was changed, because node %d has a copy of the run of set %d that ends at log entry %d, which cannot be repaired, "+
					"and some of whose events may still be read. Save those with `driftproof read`. Then stop the node, move the file that "+
					"`driftproof status` names out of its folder, and start it again", node, p.set, extent.Through)
			}
		}
	}
	return nil
}

// onEachNode has all of a set's nodes do something at the same time.
func onEachNode(ctx context.Context, src query.Source, do func(context.Context, *pb.SetMember) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	for _, m := range sets.Nodes(src.State) {
		tasks.Go(func() error {
			if err := do(ctx, m); err != nil {
				return pb.Errorf(pb.Code_CODE_REFUSED, "every node must take part, even if on an empty folder, and node %d of set %d did not: %v", m.GetId(), src.Set, err)
			}
			return nil
		})
	}
	return tasks.Wait()
}
