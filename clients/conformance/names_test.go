package conformance

import (
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
	"github.com/driftproof/driftproof/internal/local"
)

func everyAddressGetsItsTurnAndMayBeManyDoors(w *world) {
	w.part("Connections", everyAddressOfANameGetsItsTurn)
	w.part("Datagrams", everyAddressOfANameGetsItsTurnForDatagrams)
	w.part("SharedAddress", anAddressThatGatewaysShareIsManyDoors)
}

// A name has two addresses, each with a proxy before the same door.
type name struct {
	*network
	env []string // for a driver
}

func (w *world) drivesGo() bool { return slices.Contains(w.program, goDriverArg) }

func (w *world) hostName() string {
	if w.drivesGo() {
		return "doors.test" // Go would find localhost in the machine's own file
	}
	return "localhost" // a door without TLS takes no other name over HTTP
}

// name returns one whose answers keep their order, or else move on by one for each connection.
func (w *world) name(rotates bool) name {
	ips, hosts, host := []string{"127.0.0.1", "127.0.0.2"}, filepath.Join(w.TempDir(), "hosts"), w.hostName()
	var writing sync.Mutex
	answer := func() {
		writing.Lock()
		defer writing.Unlock()
		if os.WriteFile(hosts+".new", fmt.Appendf(nil, "%s %s\n%s %[2]s\n", ips[0], spellings(host, 5), ips[1]), 0o600) == nil {
			_ = os.Rename(hosts+".new", hosts) // the folder is gone once the test has ended
		}
		if rotates {
			slices.Reverse(ips)
		}
	}
	answer()
	listeners, relays := listenToAll(w.T, "127.0.0.1", "127.0.0.2")
	n := networkAt(w.T, listeners, relays, slices.Repeat(w.cluster.Servers()[:1], 2), answer)
	_, port, _ := net.SplitHostPort(n.addrs[0])
	return name{n, []string{"DRIVER_HOSTS=" + hosts, "DRIFTPROOF_ADDR=" + host + ":" + port}}
}

// spellings lists a name with its first letters in every case. The Java client varies them, and its file of hosts tells them apart.
func spellings(host string, letters int) string {
	all := []string{host}
	for i := range letters {
		for _, each := range all {
			all = append(all, each[:i]+strings.ToUpper(each[i:i+1])+each[i+1:])
		}
	}
	return strings.Join(all, " ")
}

// A hung door takes connections, and a stranger even answers them, so no dial of the first address fails.
func everyAddressOfANameGetsItsTurn(w *world) {
	stranger, own := driftprooftest.New(w.T, single).Leader(), w.cluster.Servers()[0]
	atStart := w.name(false)
	atStart.hold(everything, 0)
	w.driver(longLease, atStart.env...).acquire("at-start")
	for _, rotates := range []bool{false, true} {
		n, shard := w.name(rotates), fmt.Sprint("rotates-", rotates)
		d := w.driver(longLease, n.env...)
		d.acquire(shard)
		d.append(shard, "", "a").succeeds()
		for hung := range 2 {
			n.hold(everything, hung)
			d.append(shard, "", "a").succeeds()
		}
		for _, doors := range [][]string{{stranger, own}, {own, stranger}} {
			n.moved.Store(&doors)
			n.reset()
			d.append(shard, "", "a").succeeds()
		}
	}
}

// With TLS and several names, a new client first asks what is revoked. Only each name's second address has a door.
func everyAddressOfANameIsAskedWhatIsRevoked(w *world) {
	hosts, config := w.name(false).env[0], w.frontConfig()
	calls := map[string]call{}
	for _, first := range []string{"refuses", "hangs"} {
		var addrs []string
		for range 2 {
			listeners, _ := listenToAll(w.T, "127.0.0.1", "127.0.0.2")
			_, port, _ := net.SplitHostPort(listeners[0].Addr().String())
			if addrs = append(addrs, w.hostName()+":"+port); first == "refuses" {
				w.must(listeners[0].Close())
			}
			w.earlierDoor(tls.NewListener(listeners[1], config), w.cluster.Servers()[0], new(atomic.Int64))
		}
		calls[first] = w.driver(longLease, hosts, "DRIFTPROOF_ADDR="+strings.Join(addrs, ","), "DRIVER_NO_UDP=1").start(command{Op: "acquire", Shard: first})
	}
	for first, c := range calls {
		w.equal("what kept a client out when the first address "+first, c.outcome().Message, "")
	}
}

// The connection is made at the first address, where datagrams are lost.
func everyAddressOfANameGetsItsTurnForDatagrams(w *world) {
	if !w.drivesGo() {
		w.Skip("this client keeps no lease by datagrams")
	}
	const lease = 2 * shortLease
	n := w.name(false)
	n.relays = n.relays[1:]
	n.relayDatagrams(w.cluster.Servers())
	d := w.driver(lease, n.env...)
	d.acquire("dock")
	w.await("appends go as datagrams", func() bool {
		d.append("dock", "", "a").succeeds()
		return w.metric(w.cluster.Servers()[0], "driftproof_door_path_datagrams_total") != "0"
	})
	n.hold(everything)
	time.Sleep(lease + time.Second)
	w.equal("datagrams have kept the lease", d.holds("dock"), true)
	d.append("dock", "", "a").succeeds()
}

// The gateways advertise their load balancer's address, so the cluster lists that as a door's.
func anAddressThatGatewaysShareIsManyDoors(w *world) {
	cluster, err := local.Open(local.Config{Dir: w.TempDir(), Servers: 1, Gateways: 2})
	w.must(err)
	w.Cleanup(func() { _ = cluster.Close() })
	b := w.roundRobin(cluster.Gateways[0].Door)
	front := newNetwork(w.T, []string{b.addr})
	for _, gateway := range cluster.Gateways {
		gateway.Args = []string{"--advertise", front.addrs[0]}
	}
	w.must(cluster.Start(w.ctx))
	w.await("the address is listed", func() bool { return slices.Equal(w.gatewaysAt(cluster.Gateways[0].Door), front.addrs) })
	d := w.driver(longLease, "DRIFTPROOF_EXPECT_CLUSTER=", "DRIFTPROOF_ADDR="+front.addrs[0])
	d.network = front
	hung, _ := listenToBoth(w.T)
	w.equal("a redial was quicker than the limit on a handshake", d.reconnectPast(hung.Addr().String()) < 10*time.Second, true)

	d = w.driver(longLease, "DRIFTPROOF_EXPECT_CLUSTER=", "DRIFTPROOF_ADDR="+front.addrs[0])
	d.acquire("yard")
	b.hasPeer.Store(true)
	began := time.Now()
	d.append("yard", "", "a").succeeds()
	w.equal("the first append was quicker than the limit on a handshake", time.Since(began) < 19*time.Second, true)
}

func (w *world) gatewaysAt(door string) []string {
	client, err := driftproof.Dial(w.ctx, driftproof.Config{Addrs: []string{door}, NoDiscovery: true, IgnoreEnv: true})
	w.must(err)
	defer client.Close()
	status, err := client.Admin().Status(w.ctx)
	w.must(err)
	return status.Gateways
}
