package server_test

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/server"
)

// slips are the ways in which one founder can differ, by what the status then says.
var slips = map[string]func(*server.Founding){
	"other members":     func(f *server.Founding) { f.Members = f.Members[:2] },
	"a drift bound":     func(f *server.Founding) { f.Genesis.DriftPpm = 500_000 },
	"another admin key": func(f *server.Founding) { f.Genesis.Keys = nil },
}

var adminKey, adminKeyHash = security.NewKey("")

// startFounders founds every server with a key, and the first one with a slip too.
func startFounders(t *testing.T, slip func(*server.Founding)) *historyCluster {
	c := startHistoryCluster(t, nil)
	c.check(c.client.Close())
	for _, n := range c.layout.Servers {
		c.empty(n)
	}
	for _, n := range c.layout.Servers {
		c.found(n, slip)
		c.start(n)
		slip = noSlip
	}
	c.client = c.dial(driftproof.Config{Addrs: []string{c.layout.Servers[2].Door}, Key: adminKey, NoDiscovery: true, Lease: time.Minute})
	return c
}

func noSlip(*server.Founding) {}

func (c *historyCluster) empty(n *local.Node) {
	c.stop(n)
	c.check(os.RemoveAll(n.Dir))
	c.check(os.RemoveAll(n.WitnessDir))
}

func (c *historyCluster) found(n *local.Node, slip func(*server.Founding)) {
	f := server.Founding{Cluster: c.layout.ID, ID: n.ID, Genesis: &pb.Genesis{Keys: []*pb.Key{security.FirstKey(adminKeyHash)}}}
	for _, s := range c.layout.Servers {
		f.Members = append(f.Members, s.Member())
	}
	slip(&f)
	c.check(server.Found(n.Dir, f))
}

// awaitComplaint fails if the cluster is called healthy first, unless the odd server may be admitted for a moment.
func (c *historyCluster) awaitComplaint(what string, atOnce bool) (status driftproof.Status) {
	c.until("the status names the odd server", func() bool {
		ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
		defer cancel()
		status, _ = c.client.Admin().Status(ctx)
		if atOnce && status.Leader != 0 {
			c.t.Fatalf("founders that differ have a leader: %+v", status)
		}
		return strings.Contains(strings.Join(status.Reasons, "; "), "it ignores server 1, which was founded with "+what)
	})
	return status
}

func TestFoundersThatDifferElectNoLeader(t *testing.T) {
	t.Parallel()
	for what, slip := range slips {
		t.Run(what, func(t *testing.T) {
			c := startFounders(t, slip)
			for range 10 {
				c.awaitComplaint(what, true)
				time.Sleep(100 * time.Millisecond)
			}
			odd := c.layout.Servers[0]
			c.empty(odd)
			c.start(odd)
			c.awaitHealth()
			_, err := c.client.Acquire(c.ctx, "s")
			c.check(err)
		})
	}
}

// Earlier releases let such a cluster run. Here the odd server comes about by being founded again.
func TestARunningClusterNamesAnOddFounderAndGoesOnWithoutIt(t *testing.T) {
	t.Parallel()
	for what, slip := range slips {
		t.Run(what, func(t *testing.T) {
			c := startFounders(t, noSlip)
			lease, err := c.client.Acquire(c.ctx, "s")
			c.check(err)
			c.awaitHealth() // a lease needs only two servers, and the third may still be unsure
			odd := c.layout.Servers[0]
			c.empty(odd)
			c.found(odd, slip)
			c.start(odd)
			if status := c.awaitComplaint(what, false); status.Health == driftproof.Healthy {
				t.Errorf("the status is %+v", status)
			}
			_, err = lease.Append(nil, []byte("without the odd one"))
			c.check(err)
			c.empty(odd)
			c.start(odd)
			c.awaitHealth()
		})
	}
}
