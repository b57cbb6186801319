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
	wantFirst := func(first driftproof.Seq) {
		t.Helper()
		for _, l := range v.kept {
			if info := must(v.client.Describe(v.Context(), l.Shard())); info.First != first || info.Next != 4 {
				t.Fatalf("%s is %+v", l.Shard(), info)
			}
		}
	}
	v.pipe("", "set", "accept-loss").exits(0, "kept/3", "every event before 4", "earlier events: 4.", "lost events: 4. Nothing was changed")
	wantFirst(1)
	v.pipe("", "set", "accept-loss", "--accept-risk").exits(0, "kept/3", "lost events: 4. They have been trimmed")
	wantFirst(4)

	for _, l := range v.kept {
		must(l.Append(nil, fmt.Append(nil, "after ", l.Shard())))
		v.equal(v.ok("read", l.Shard()), "after "+l.Shard()+"\n")
	}
	v.check(v.client.Admin().Erase(v.Context()))
	v.healthy()
	v.ok("verify")
}
