package server_test

import (
	"fmt"
	"testing"

	"github.com/driftproof/driftproof"
)

func TestSettleFindsSavesFromTheTimeOfADeletedPool(t *testing.T) {
	c := startHistoryCluster(t, nil)
	c.useStorageNodes()
	admin := c.client.Admin()
	c.check(admin.ResumeSet(c.ctx, 0))
	const streams = 16
	hold := func(use func(i int, l *driftproof.Lease)) {
		client := c.dial(driftproof.Config{Addrs: c.layout.Addrs()})
		for i := range streams {
			l, err := client.Acquire(c.ctx, fmt.Sprint("adopted/", i))
			c.check(err)
			use(i, l)
		}
		c.check(client.Close())
	}
	idle := func(int, *driftproof.Lease) {}
	hold(idle)
	c.check(admin.PutPool(c.ctx, driftproof.Pool{Name: "adopted", Shards: streams, Adopt: true, StartPaused: true}))
	var leases []string
	hold(func(i int, l *driftproof.Lease) {
		_, err := l.Append([]byte("cursor"))
		c.check(err)
		leases = append(leases, fmt.Sprintf(`{"leases": [{"shardId": %d, "token": %d}]}`, len(c.leases)+i, l.Token()))
	})
	hold(idle)
	c.check(admin.DeletePool(c.ctx, "adopted"))
	for _, request := range leases {
		var answer struct{ Settlements []struct{ Saves string } }
		if c.post("Settle", request, &answer); len(answer.Settlements) != 1 || answer.Settlements[0].Saves != "1" {
			t.Errorf("%s gave %+v", request, answer)
		}
	}
}
