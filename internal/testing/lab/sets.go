package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/testing/lab/report"
)

func (p *process) storageNode() driftproof.StorageNode {
	return driftproof.StorageNode{ID: p.id(), PeerAddr: p.peer}
}

// tendsSets reports whether this is the one host that adds the storage sets, and in the end has their copies compared.
func (h *host) tendsSets() bool {
	return h.scenario.Cluster.StorageSets > 0 && h.with(storageRole)[0].here()
}

// addSets takes the next step toward the scenario's sets, and reports whether the cluster had them already.
func (h *host) addSets(ctx context.Context, have []driftproof.StorageSet) (ready bool, err error) {
	c, next := h.scenario.Cluster, max(len(have), 1)
	ready = next > c.StorageSets && (!c.DrainServers || have[0].State == driftproof.SetDrained)
	if ready || !h.tendsSets() {
		return ready, nil
	}
	if next > c.StorageSets {
		return false, h.client.Admin().DrainSet(ctx, 0)
	}
	var nodes []driftproof.StorageNode
	for _, p := range h.with(storageRole) {
		if p.set == next {
			nodes = append(nodes, p.storageNode())
		}
	}
	_, err = h.client.Admin().AddSet(ctx, nodes...)
	return false, err
}

// replaceStorage ends the old node once its set no longer lists it.
func (h *host) replaceStorage(ctx context.Context, o *occurrence) error {
	admin, old := h.client.Admin(), o.targets[0]
	if p := o.joining; p.here() {
		p.mu.Lock()
		err := p.start()
		p.mu.Unlock()
		if err == nil {
			err = insist(ctx, func(ctx context.Context) error {
				_, err := admin.ReplaceStorageNode(ctx, old.id(), p.storageNode())
				return err
			})
		}
		if err != nil {
			return fmt.Errorf("adding %s: %w", p.name, err)
		}
	}
	err := insist(ctx, func(ctx context.Context) error {
		sets, err := admin.Sets(ctx)
		if o.set >= len(sets) || slices.ContainsFunc(sets[o.set].Nodes, func(n driftproof.StorageNodeStatus) bool { return n.ID == old.id() }) {
			return errors.Join(fmt.Errorf("%s did not leave its set", old.name), err)
		}
		return nil
	})
	if err == nil && old.here() {
		old.retire()
	}
	return err
}

func (h *host) drainSet(ctx context.Context, o *occurrence) error {
	if !o.targets[0].here() {
		return nil
	}
	err := insist(ctx, func(ctx context.Context) error { return h.client.Admin().DrainSet(ctx, o.set) })
	if err != nil || o.until == never || !sleepUntil(ctx, h.start().Add(o.until)) {
		return err
	}
	return insist(ctx, func(ctx context.Context) error { return h.client.Admin().ResumeSet(ctx, o.set) })
}

// comparison is the outcome of having every node read all that it stores.
type comparison struct {
	Events uint64
	// Problem names the copies that differ, and Unchecked those that gave nothing to compare.
	Problem, Unchecked string
}

func comparisonOf(v driftproof.Verification) *comparison {
	var differ, unchecked []string
	for _, p := range v.Problems {
		if strings.Contains(p, " could not be compared: ") {
			unchecked = append(unchecked, p)
		} else {
			differ = append(differ, p)
		}
	}
	return &comparison{Events: v.Events, Problem: strings.Join(differ, "; "), Unchecked: strings.Join(unchecked, "; ")}
}

// compareCopies covers what the read-back does not: a server answers that from any one node of a set.
// It first waits for the nodes that are catching up.
func (h *host) compareCopies(ctx context.Context) *comparison {
	h.say("comparing every copy")
	admin := h.client.Admin()
	err := insist(ctx, func(ctx context.Context) error {
		sets, err := admin.Sets(ctx)
		for _, set := range sets {
			for _, n := range set.Nodes {
				if n.Problem != "" {
					err = errors.Join(err, fmt.Errorf("node %d of set %d: %s", n.ID, set.ID, n.Problem))
				}
			}
		}
		return err
	})
	if err != nil {
		return &comparison{Unchecked: fmt.Sprintf("the nodes were not known to have caught up after %v: %v", operationLimit, err)}
	}
	v, err := admin.Verify(ctx)
	if err != nil {
		return &comparison{Unchecked: err.Error()}
	}
	return comparisonOf(v)
}

func (r *run) fillCopies(out *report.Report) {
	if r.scenario.Cluster.StorageSets == 0 {
		return
	}
	c := cmp.Or(r.compared, &comparison{Unchecked: "the record of the first storage host is missing, or ends before the comparison"})
	if out.EventsCompared = int64(c.Events); c.Problem != "" {
		out.Violations = append(out.Violations, "promise 7: not every node has a whole copy: "+c.Problem)
	}
	if c.Unchecked != "" {
		out.Violations = append(out.Violations, report.NotChecked+"promise 7: not every copy was compared: "+c.Unchecked)
	}
}

// sealedOnce adds up one copy of each set's sealed history: the one that has most events.
func sealedOnce(status driftproof.Status) (bytes, events uint64) {
	var servers []driftproof.StorageNodeStatus
	for _, m := range status.Members {
		servers = append(servers, driftproof.StorageNodeStatus{SealedBytes: m.SealedBytes, SealedEvents: m.SealedEvents})
	}
	for _, set := range append([]driftproof.StorageSet{{Nodes: servers}}, status.Sets[min(1, len(status.Sets)):]...) {
		var most driftproof.StorageNodeStatus
		for _, n := range set.Nodes {
			if n.SealedEvents > most.SealedEvents {
				most = n
			}
		}
		bytes, events = bytes+most.SealedBytes, events+most.SealedEvents
	}
	return bytes, events
}
