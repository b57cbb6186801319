package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
)

func TestDialSaysWhatIsWrong(t *testing.T) {
	ctx, cluster := start(t, driftprooftest.Options{Servers: 1, Secure: true})
	dial := func(change func(*driftproof.Config)) error {
		config := cluster.Config()
		change(&config)
		c, err := driftproof.Dial(ctx, config)
		if err == nil {
			check(t, c.Close())
		}
		return err
	}
	check(t, dial(func(*driftproof.Config) {}))
	wantError(t, dial(func(c *driftproof.Config) { c.Key = "wrong" }), driftproof.ErrUnauthenticated)
	wantError(t, dial(func(c *driftproof.Config) { c.Cluster = "another" }), driftproof.ErrWrongCluster)
	wantError(t, dial(func(c *driftproof.Config) { c.Addrs = []string{"no port"} }), driftproof.ErrInvalid)
	wantError(t, dial(func(c *driftproof.Config) { c.Lease = 1 }), driftproof.ErrInvalid)
	if err := dial(func(c *driftproof.Config) { c.TLS = nil }); err == nil || !strings.Contains(err.Error(), "TLS") {
		t.Fatalf("without TLS, got %v", err)
	}
	cluster.Stop(cluster.Servers()[0])
	err := dial(func(*driftproof.Config) {})
	wantError(t, err, driftproof.ErrUnavailable)
	if !strings.Contains(err.Error(), cluster.Servers()[0]) || !strings.Contains(err.Error(), "driftproof dev") {
		t.Fatalf("the error does not help: %v", err)
	}
}

func TestKeys(t *testing.T) {
	ctx, cluster := start(t, driftprooftest.Options{Servers: 1, Secure: true})
	admin := cluster.Client().Admin()
	key, secret, err := admin.CreateKey(ctx, driftproof.Key{Name: "worker", Role: driftproof.RoleWrite, Prefix: "mine/"})
	check(t, err)
	if keys := must(admin.Keys(ctx))(t); !slices.Contains(keys, key) {
		t.Fatalf("%+v is not among %+v", key, keys)
	}
	c := cluster.Client(func(c *driftproof.Config) { c.Key = secret })
	_, err = c.Acquire(ctx, "yours/1")
	wantError(t, err, driftproof.ErrDenied)
	l := must(c.Acquire(ctx, "mine/1"))(t)
	must(l.Append(nil, event(1)))(t)

	check(t, admin.RevokeKey(ctx, key.ID))
	if _, err := l.Append(nil, event(2)); err == nil {
		t.Fatal("a revoked key appended")
	}
	_, err = c.Describe(ctx, "mine/1")
	wantError(t, err, driftproof.ErrUnauthenticated)
}

func TestClientsSpreadOverGatewaysAndLeaveOneThatStops(t *testing.T) {
	ctx, cluster := start(t, driftprooftest.Options{Servers: 1, Gateways: 2})
	gateways := cluster.Gateways()
	var clients []*driftproof.Client
	for range 40 {
		clients = append(clients, cluster.Client())
	}
	at := func(door string) (n int) {
		for _, c := range clients {
			if c.Door() == door {
				n++
			}
		}
		return n
	}
	eventually(t, "all are at gateways", func() bool { return at(gateways[0])+at(gateways[1]) == len(clients) })
	if at(gateways[0]) == 0 || at(gateways[1]) == 0 {
		t.Fatal("one gateway has every client")
	}
	cluster.Stop(gateways[0])
	eventually(t, "all are at the other", func() bool { return at(gateways[1]) == len(clients) })
	cluster.Stop(gateways[1])
	eventually(t, "all are at the server", func() bool { return at(cluster.Servers()[0]) == len(clients) })
	cluster.Start(gateways[0])
	eventually(t, "all are back at a gateway", func() bool { return at(gateways[0]) == len(clients) })
	must(clients[0].Acquire(ctx, "s"))(t)
}

func TestNewClientsSpareTheLeaderUnlessAFollowerIsDown(t *testing.T) {
	_, cluster := start(t, driftprooftest.Options{})
	var doors map[string]bool
	dial := func() int {
		doors = map[string]bool{}
		for range 30 {
			c := cluster.Client()
			doors[c.Door()] = true
			_ = c.Close()
		}
		return len(doors)
	}
	eventually(t, "clients go to the two followers", func() bool { return dial() == 2 && !doors[cluster.Leader()] })
	for follower := range doors {
		cluster.Stop(follower)
		break
	}
	eventually(t, "clients go to both servers that are left", func() bool { return dial() == 2 && doors[cluster.Leader()] })
}

// Writers pipeline and readers follow, while doors fall silent and every node is restarted in turn.
func TestAppendsAreStoredOnceThroughFaults(t *testing.T) {
	ctx, cluster := start(t, driftprooftest.Options{})
	const writers = 4
	var (
		networks [writers]driftprooftest.Network
		leases   [writers]*driftproof.Lease
		clients  [writers]*driftproof.Client
		running  sync.WaitGroup
	)
	writing, stop := context.WithCancel(ctx)
	defer running.Wait()
	defer stop()
	for i := range writers {
		c := cluster.Client(networks[i].Attach, longLease)
		l := must(c.Acquire(ctx, fmt.Sprint("s", i)))(t)
		clients[i], leases[i] = c, l
		running.Go(func() {
			for n := 1; writing.Err() == nil; n++ {
				err := l.Send(ctx, nil, event(n))
				if err == nil && n%100 == 0 {
					_, err = l.Flush(ctx)
				}
				if err != nil {
					t.Error(err)
					return
				}
			}
		})
		running.Go(func() {
			next := 1
			for e, err := range c.Read(writing, l.Shard(), driftproof.ReadOptions{Follow: true}) {
				if !errors.Is(err, context.Canceled) && (err != nil || int(e.Seq) != next || string(e.Data) != string(event(next))) {
					t.Errorf("following %s: event %d is %+v, %v", l.Shard(), next, e, err)
					return
				}
				next++
			}
		})
	}
	allGoOn := func() {
		for _, l := range leases {
			from := l.Next()
			eventually(t, "appends go on", func() bool { return l.Next() > from+300 })
		}
	}
	for range 3 {
		leader := cluster.Leader()
		cluster.Stop(leader)
		allGoOn()
		cluster.Start(leader)
		for i := range networks {
			if door := clients[i].Door(); i%2 == 0 {
				networks[i].Cut(door)
			} else {
				networks[i].CutReplies(door)
			}
		}
		allGoOn()
		for i := range networks {
			networks[i].Heal()
		}
	}
	for _, s := range cluster.Servers() {
		cluster.Stop(s)
	}
	for _, s := range cluster.Servers() {
		cluster.Start(s)
	}
	allGoOn()
	stop()
	running.Wait()

	for i, l := range leases {
		end := must(l.Flush(ctx))(t)
		reader := cluster.Client(only(cluster.Servers()[i%3]), func(c *driftproof.Config) { c.LocalReads = true })
		wantStream(ctx, t, reader, l.Shard(), driftproof.ReadOptions{}, events(1, int(end)-1))
	}
}

func TestTransferLeadership(t *testing.T) {
	ctx, cluster := start(t, driftprooftest.Options{})
	admin := cluster.Client().Admin()
	status := must(admin.Status(ctx))(t)
	next := status.Leader%3 + 1
	check(t, admin.TransferLeadership(ctx, next))
	eventually(t, "another term begins", func() bool { return must(admin.Status(ctx))(t).Term > status.Term })
	wantError(t, admin.TransferLeadership(ctx, 99), driftproof.ErrNotFound)
}

// A client takes the refusal of its key as final.
func TestAServerThatIsBehindRefusesNoKey(t *testing.T) {
	ctx, cluster := start(t, driftprooftest.Options{Secure: true})
	servers := cluster.Servers()
	cluster.Stop(servers[0])
	_, secret, err := cluster.Client(only(servers[1])).Admin().CreateKey(ctx, driftproof.Key{Name: "new", Role: driftproof.RoleRead})
	check(t, err)
	cluster.Stop(servers[1])
	cluster.Stop(servers[2])
	cluster.Start(servers[0])

	config := cluster.Config()
	only(servers[0])(&config)
	config.Key = secret
	_, err = driftproof.Dial(ctx, config)
	wantError(t, err, driftproof.ErrUnavailable)
}
