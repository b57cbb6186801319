package stormsim

import (
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
)

type fixedLease bool

func (fixedLease) append(uint64, [][]byte) bool { return false }
func (l fixedLease) held() bool                 { return bool(l) }

// A history is of one shard, whose first grant has token 1 and three batches of two events pending.
type history struct {
	checker
	shard shard
}

func (h *history) grant(token wire.Token, held bool) *grant {
	g := h.newGrant(nil, &h.shard, 0, token, fixedLease(held))
	g.pending.push(batch{events: 2}, batch{events: 2}, batch{events: 2})
	h.shard.grants = append(h.shard.grants, g)
	h.checkSoleHolder(g)
	return g
}

func (h *history) store(g *grant, place uint32, seq wire.Seq) {
	h.checkStored(&wire.Append{Token: g.token, Seq: seq, Count: 2}, g.tag(place))
}

func (h *history) answer(g *grant, place uint32, seq wire.Seq, stored bool) {
	h.checkAnswer(g, g.tag(place), seq, stored)
}

func TestTheCheckerFindsEachBrokenPromise(t *testing.T) {
	for name, c := range map[string]struct {
		play func(*history, *grant)
		want string
	}{
		"nothing wrong": {func(h *history, g *grant) {
			h.store(g, 0, 1)
			h.answer(g, 0, 1, true)
			h.store(h.grant(2, false), 0, 3)
			h.answer(g, 1, 3, false)
		}, ""},
		"a batch twice":           {func(h *history, g *grant) { h.store(g, 0, 1); h.store(g, 0, 3) }, "batch 0 of token 1 in the place of batch 1"},
		"a batch skipped":         {func(h *history, g *grant) { h.store(g, 1, 1) }, "batch 1 of token 1 in the place of batch 0"},
		"a gap":                   {func(h *history, g *grant) { h.store(g, 0, 2) }, "number 2 after 0"},
		"part of a batch":         {func(h *history, g *grant) { h.checkStored(&wire.Append{Token: 1, Seq: 1, Count: 1}, g.tag(0)) }, "only 1 events"},
		"another grant's batch":   {func(h *history, g *grant) { h.checkStored(&wire.Append{Token: 2, Seq: 1, Count: 2}, g.tag(0)) }, "was sent to shard 0 with token 1"},
		"a fenced writer":         {func(h *history, g *grant) { h.store(h.grant(2, false), 0, 1); h.store(g, 0, 3) }, "token 1 after one with 2"},
		"confirmed, not stored":   {func(h *history, g *grant) { h.answer(g, 0, 1, true) }, "the stream has it at 0"},
		"a wrong number":          {func(h *history, g *grant) { h.store(g, 0, 1); h.answer(g, 0, 2, true) }, "the stream has it at 1"},
		"stored, and then denied": {func(h *history, g *grant) { h.store(g, 0, 1); h.answer(g, 0, 1, false) }, "the stream has it at 1"},
		"denied, and then stored": {func(h *history, g *grant) { h.answer(g, 0, 1, false); h.store(g, 0, 1) }, "said not to be stored"},
		"answers out of order":    {func(h *history, g *grant) { h.answer(g, 1, 3, false) }, "answered in the place of batch 0"},
		"two holders":             {func(h *history, _ *grant) { h.grant(2, true) }, "held with tokens 1 and 2"},
		"one token twice":         {func(h *history, _ *grant) { h.grant(1, false) }, "granted twice"},
	} {
		var h history
		c.play(&h, h.grant(1, true))
		if got := strings.Join(h.violations, "; "); !strings.Contains(got, c.want) || c.want == "" && got != "" {
			t.Errorf("%s: the checker says %q, and should say %q", name, got, c.want)
		}
	}
}
