package main

import (
	"fmt"
	"os"
	"testing"

	"github.com/driftproof/driftproof"
)

func TestASetGoesOnOnceTheLossOfAllItsDisksIsAccepted(t *testing.T) {
	v := newVault(t)
	v.check(v.writeKept())
	v.check(v.client.Admin().DrainSet(v.Context(), 0))
	v.check(v.writeKept())
	v.check(v.client.Admin().Erase(v.Context())) // which seals
	v.check(v.writeKept())
	v.pipe("", "set", "accept-loss").exits(0, "No stream lacks")
	for _, n := range v.Storage {
		n.Kill()
		v.check(os.RemoveAll(n.Dir))
	}
	v.pipe("", "set", "accept-loss", "--accept-risk").exits(1, "every node must take part")
	for _, n := range v.Storage {
		v.launch(n)
	}
	eventually(t, "every node takes part", func() bool {
		_, err := v.client.Admin().FindLoss(v.Context())
		return err == nil
	})
	// The streams of set 0 had their first event there, and keep it.
	firsts := func() (all []driftproof.Seq) {
		for _, l := range v.kept {
			info := must(v.client.Describe(v.Context(), l.Shard()))
			v.equal(info.Next, driftproof.Seq(4))
			all = append(all, info.First)
		}
		return all
	}
	v.pipe("", "set", "accept-loss").exits(0, "kept/3  4           every event before 4", "kept/2  4           nothing, and leaves a gap",
		"from their start: 2.", "lost events: 4. Nothing was changed")
	v.equal(fmt.Sprint(firsts()), "[1 1 1 1]")
	v.pipe("", "set", "accept-loss", "--accept-risk").exits(0, "kept/3", "lost events: 4. They have been trimmed")
	v.equal(fmt.Sprint(firsts()), "[1 4 1 4]")
	v.pipe("", "read", "kept/2").exits(1, string(keptEvent("kept/2", 1)))

	for _, l := range v.kept {
		must(l.Append(nil, fmt.Append(nil, "after ", l.Shard())))
		v.equal(v.ok("read", l.Shard(), "--from", "4"), "after "+l.Shard()+"\n")
	}
	v.check(v.client.Admin().Erase(v.Context()))
	v.healthy()
	v.ok("verify")
}
