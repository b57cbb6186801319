package nodesim

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/version"
)

// The two releases of an upgrade are the same code, and differ only in the versions that they claim.
// internal/testing/operations runs two that differ in their formats.
var (
	thisRelease = version.Program{Release: "v1.0", Oldest: version.Oldest, Newest: version.Newest}
	nextRelease = version.Program{Release: "v2.0", Oldest: version.Newest, Newest: version.Newest + 1}
)

// chooseProgram returns what the node's next process runs. It needs world.mu.
func (n *node) chooseProgram() version.Program {
	if w := n.c.w; n.program == (version.Program{}) {
		if n.program = thisRelease; w.raising || w.setup.Upgrades && n.dice.chance(0.5) {
			n.program = nextRelease
		}
	}
	n.ranNext = n.ranNext || n.program == nextRelease
	return n.program
}

// outdated reports whether a node has rightly stopped for its release, and if so upgrades it. It needs world.mu.
func (n *node) outdated(err error) bool {
	tooNew, ok := errors.AsType[*version.TooNew](err)
	if !ok {
		return false
	}
	if w := n.c.w; !w.raising || tooNew.Runs != thisRelease || tooNew.Needs != nextRelease.Release && tooNew.Needs != "" {
		w.failf("%v stopped, though the version cannot have been raised, or it names the wrong release: %v", n, err)
	}
	n.program = nextRelease
	return true
}

// upgrade moves nodes to the next release and back, and asks for the raise at any time. Once the faults
// have ended, the raise must succeed if every node runs that release.
func (o operator) upgrade() {
	w, c := o.w, o.w.cluster
	for o.p.rest(w.stormy, o.upTo(w.setup.Length/8)) {
		if w.locked(o.switchProgram); o.chance(0.6) {
			o.raise()
		}
	}
	var ready bool
	w.locked(func() { ready = !slices.ContainsFunc(c.nodes, func(n *node) bool { return n.program != nextRelease }) })
	for ready && !o.raise() {
		o.p.rest(context.Background(), 200*time.Millisecond)
	}
}

// switchProgram restarts a node on the other release. It needs world.mu.
func (o operator) switchProgram() {
	nodes := o.w.cluster.nodesThat(func(n *node) bool { return n.program == thisRelease })
	program := nextRelease
	if len(nodes) == 0 && o.chance(0.5) || o.w.stormy.Err() != nil {
		return
	} else if len(nodes) == 0 || o.chance(0.1) {
		nodes, program = o.w.cluster.nodesThat(func(n *node) bool { return n.program == nextRelease }), thisRelease
	}
	if len(nodes) > 0 {
		n := pick(o.dice, nodes...)
		o.w.notef("%v is to run %s", n, program.Release)
		n.program, n.hurried = program, true
		n.crash(o.dice, false, func() {})
	}
}

// raise reports whether the cluster has confirmed the next version.
func (o operator) raise() bool {
	w := o.w
	// A request may be acted on long after it was given up, when the nodes run something else.
	w.locked(func() { w.raising = true })
	if !o.try("raise the version", func(ctx context.Context) error { return o.c.Admin().RaiseVersion(ctx, int(nextRelease.Newest)) }, driftproof.ErrRefused) {
		return false
	}
	w.locked(func() {
		for _, n := range w.cluster.nodes {
			if n.id != 0 && !n.ranNext && !w.setup.Reshapes && !w.setup.ChangesSets {
				w.failf("the version was raised, though %v has never run %s", n, nextRelease.Release)
			}
		}
	})
	return true
}
