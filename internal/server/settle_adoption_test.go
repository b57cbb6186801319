package server_test

import (
	"fmt"
	"testing"

	"github.com/driftproof/driftproof"
)

func TestSettleFindsSavesFromTheTimeOfADeletedPool(t *testing.T) {
	t.Run("empty streams", func(t *testing.T) { settleAfterAnAdoption(t, false) })
	t.Run("streams with trimmed events", func(t *testing.T) { settleAfterAnAdoption(t, true) })
}

func settleAfterAnAdoption(t *testing.T, withEvents bool) {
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
	type settlement struct{ End, Saves string }
	wanted, end := map[string]settlement{}, "1"
	store := func(saves string, events ...[]byte) {
		hold(func(i int, l *driftproof.Lease) {
			_, err := l.Append([]byte("cursor"), events...)
			c.check(err)
			wanted[fmt.Sprintf(`{"leases": [{"shardId": %d, "token": %d}]}`, len(c.leases)+i, l.Token())] = settlement{end, saves}
		})
	}
	idle := func(int, *driftproof.Lease) {}
	if hold(idle); withEvents {
		end = "2"
		store("0", []byte("event"))
	}
	c.check(admin.PutPool(c.ctx, driftproof.Pool{Name: "adopted", Shards: streams, Adopt: true, StartPaused: true}))
	store("1")
	hold(idle)
	c.check(admin.DeletePool(c.ctx, "adopted"))
	for i := 0; i < streams && withEvents; i++ {
		_, err := admin.Trim(c.ctx, fmt.Sprint("adopted/", i), 2)
		c.check(err)
	}
	for request, want := range wanted {
		var answer struct{ Settlements []settlement }
		if c.post("Settle", request, &answer); len(answer.Settlements) != 1 || answer.Settlements[0] != want {
			t.Errorf("%s gave %+v", request, answer)
		}
	}
}
