package server_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
)

func TestARemovedServerThatHasMetAMemberHonoursNoKey(t *testing.T) {
	c := startFounders(t, noSlip)
	c.awaitHealth()
	rest, gone := c.layout.Servers[:2], c.layout.Servers[2]
	c.stop(gone)
	c.client = c.dial(driftproof.Config{Addrs: []string{rest[0].Door}, Key: adminKey})
	c.until("it is removed", func() bool { return c.client.Admin().RemoveMember(c.ctx, gone.ID) == nil })
	c.start(gone)
	c.until("it refuses to judge a key by itself", func() bool {
		time.Sleep(time.Second) // for it to campaign
		c.stop(gone)
		for _, n := range rest {
			c.stop(n)
		}
		c.start(gone)
		ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
		defer cancel()
		client, err := driftproof.Dial(ctx, driftproof.Config{Addrs: []string{gone.Door}, Key: adminKey, NoDiscovery: true})
		if err == nil {
			_, err = client.Admin().Status(ctx)
			c.check(client.Close())
		}
		for _, n := range rest {
			c.start(n)
		}
		return err != nil && strings.Contains(err.Error(), "cannot confirm with a majority")
	})
}
