package storage

import "testing"

func TestARemadeRunIsKeptOnlyIfItIsThePeers(t *testing.T) {
	t.Parallel()
	h := newHistory(11, 10)
	h.windowWeight = 1 << 30
	h.grow(20)
	h.cut()
	nodes := three(t, h, small)
	n, peer := nodes[0], nodes[1]
	n.seal()
	n.settle()
	theirs := peer.runs()[0]
	j := job{set: n.set, ctx: t.Context(), window: n.layout.Load().windows[0], from: n.peers()[0], remake: true, progressed: func() {}}
	obtain := func(why string, want bool) {
		t.Helper()
		draft, err := j.download(theirs, j.check)
		if (err == nil) != want {
			t.Fatalf("%s: %v", why, err)
		} else if want {
			draft.Discard()
		}
	}
	theirs.Sum++
	obtain("a sort passes for a run with other bytes", false)
	theirs.Sum--
	peer.shut()
	obtain("it needs the peer", true)
	j.remake = false
	obtain("the peer still answers", false)
}
