package state

import (
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
)

func TestServersAgreeAtTheLimitOfNames(t *testing.T) {
	r := newestRig(t)
	session := r.appendByName("p/0")
	r.must(&pb.PoolSpec{Name: "p", Shards: 1, Adopt: true})
	r.twin = reload(t, snapshotOf(r.m))
	others := maxNamesBytes - r.m.names.bytes - 1 // as if both had so many bytes of other names
	r.m.names.bytes += others
	r.twin.names.bytes += others
	r.must(&pb.AcquireRequest{Session: session, Counter: 2, Shards: []string{"a", "b"}})
	for _, m := range []*Machine{r.m, r.twin} {
		if _, made := m.Lookup("a"); !made || m.LivingShards() != 2 {
			t.Errorf("a server has %d shards", m.LivingShards())
		}
	}
}
