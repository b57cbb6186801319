package check

import (
	"maps"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/driftproof/driftproof/internal/testing/lab/record"
)

// shardState is the model of one shard: a fence and a stream.
type shardState struct {
	token   uint64
	revoked bool
	events  uint64
	digest  uint64
	cursor  string
}

// shardCall is the model's input. A grant also has the next lower token that was granted. Tokens only grow, so that says
// nothing new, but without it the search tries every subset of the grants that overlap.
type shardCall struct {
	record.Probe
	follows uint64
}

// shardModel says what one copy of a shard, asked one thing at a time, could answer. It knows no
// clock: a grant may come at any moment, and an append may be refused at any moment.
var shardModel = porcupine.Model{
	Init: func() any { return shardState{} },
	Step: func(state, input, _ any) (bool, any) {
		s, p := state.(shardState), input.(shardCall)
		switch p.Call {
		case record.CallAcquire:
			ok := p.Token > s.token && p.follows == s.token && p.Seq == s.events+1 && p.Data == s.cursor
			s.token, s.revoked = p.Token, false
			return ok, s
		case record.CallRevoke:
			s.revoked = s.revoked || p.Token == s.token
			return true, s
		case record.CallRead:
			return p.Seq == s.events && p.Digest == s.digest, s
		case record.CallEnd:
			return p.Seq == s.events, s
		}
		// An append with an unknown outcome never returns, so it can also be placed last, where nobody sees it.
		unknown := p.Outcome == record.Unknown
		if p.Token != s.token || s.revoked {
			return unknown, s
		}
		first := s.events + 1
		s.events = first + p.More
		s.digest, s.cursor = record.Chain(s.digest, first, p.Token, []byte(p.Data)), p.Data
		return unknown || p.Seq == first, s
	},
}

// porcupinePatience is far more than a second of three probes has ever needed.
const porcupinePatience = time.Minute

// checkProbes checks the history of each of the probes' shards, which ends with the final reads,
// and returns the number of operations. All probes run in one process, so skew does not matter.
func (h *history) checkProbes(final []record.Probe) (operations int64) {
	shards := slices.Sorted(maps.Keys(h.probes))
	histories := make([][]porcupine.Operation, len(shards))
	for i, shard := range shards {
		h.checkProbesHeld(h.probes[shard])
		histories[i] = operationsOf(h.probes[shard])
		for _, p := range final {
			if p.Shard == shard {
				histories[i] = append(histories[i], porcupine.Operation{Input: shardCall{Probe: p}, Call: int64(forever) - 1, Return: int64(forever)})
			}
		}
		operations += int64(len(histories[i]))
	}
	_ = inParallel(len(shards), func(_, i int) error {
		switch porcupine.CheckOperationsTimeout(shardModel, histories[i], porcupinePatience) {
		case porcupine.Illegal:
			h.violations.add("promises 1 to 3: the %d grants, appends and reads of %s are not linearizable", len(histories[i]), shards[i])
		case porcupine.Unknown:
			h.violations.notChecked("promises 1 to 3: no linearization of the %d operations of %s was found in %v", len(histories[i]), shards[i], porcupinePatience)
		}
		return nil
	})
	return operations
}

func operationsOf(probes []probe) []porcupine.Operation {
	answered := map[string]bool{}
	tokens := []uint64{0}
	for _, p := range probes {
		if p.Call == record.CallAppend && p.Outcome != record.Unknown {
			answered[p.Data] = true
		} else if p.Call == record.CallAcquire {
			tokens = append(tokens, p.Token)
		}
	}
	slices.Sort(tokens)
	var operations []porcupine.Operation
	for _, p := range probes {
		switch {
		case p.Call == record.CallHeld, p.Outcome == record.NotStored, p.Outcome == record.Unknown && answered[p.Data]:
			continue
		case p.Outcome == record.Unknown:
			p.returned = forever
		}
		place, _ := slices.BinarySearch(tokens, p.Token)
		operations = append(operations, porcupine.Operation{Input: shardCall{p.Probe, tokens[max(place, 1)-1]}, Call: int64(p.Began), Return: int64(p.returned)})
	}
	return operations
}

func (h *history) checkProbesHeld(probes []probe) {
	probes = slices.DeleteFunc(slices.Clone(probes), func(p probe) bool { return p.Call != record.CallHeld })
	for _, a := range probes {
		for _, b := range probes {
			if a.Token < b.Token {
				h.checkHeld(a.Shard, record.Readers, a.Token, held{a.HeldFrom, a.HeldUntil}, b.Token, held{b.HeldFrom, b.HeldUntil})
			}
		}
	}
}
