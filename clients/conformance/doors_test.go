package conformance

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/sys/fault"
)

func aSilentDoorIsLeft(w *world) {
	d := w.driver(longLease)
	d.acquire("dock")
	for _, silent := range [][]int{{0, 1}, {1, 2}, {0, 2}} {
		d.hold(everything, silent...)
		d.append("dock", "", "a").succeeds()
	}
	w.equal("the stream", d.do(command{Op: "read", Shard: "dock"}).Events, "[a a a]")
}

func aFailoverTakesNoHandshake(w *world) {
	const size = 64 << 10
	d := w.driver(longLease)
	d.acquire("dock")
	d.append("dock", "", noise(size)).succeeds()
	d.do(command{Op: "read", Shard: "dock"})
	active, standby := -1, -1
	w.await("it has a standby", func() bool {
		standby = -1
		for door := range d.answered {
			if n := d.answered[door].Load(); n > size/2 {
				active = door
			} else if n > 0 && d.open[door].Load() > 0 { // one that lost the race at the start has been closed
				standby = door
			}
		}
		return active >= 0 && standby >= 0
	})
	d.hangUp.Store(int64(time.Hour))
	d.hold(everything, active)
	d.append("dock", "", "a").succeeds()
}

func theOwnZoneIsPreferred(w *world) {
	cluster, _ := w.processes(3)
	for i, gateway := range cluster.Gateways {
		d := w.driver(longLease, "DRIVER_DISCOVER=1", "DRIFTPROOF_EXPECT_CLUSTER=", "DRIFTPROOF_ADDR="+cluster.Servers[0].Door, fmt.Sprint("DRIFTPROOF_ZONE= Zone-", i))
		shard := fmt.Sprint("dock-", i)
		d.acquire(shard)
		w.await("it uses its zone's gateway", func() bool { return d.appendsVia(shard, gateway.Door) })
	}
}

func (d *driver) appendsVia(shard, door string) bool {
	const appends = "driftproof_door_append_wait_seconds_count"
	before := d.world.metric(door, appends)
	d.append(shard, "", "a").succeeds()
	return d.world.metric(door, appends) != before
}

// processes starts another cluster, whose nodes can be frozen, and slowed through their controls.
func (w *world) processes(gateways int) (*local.Cluster, []*fault.Control) {
	var zones []string
	for i := range gateways {
		zones = append(zones, fmt.Sprint("zone-", i))
	}
	return w.processesIn(zones)
}

// processesIn is processes with a gateway for each of these zones.
func (w *world) processesIn(zones []string) (cluster *local.Cluster, controls []*fault.Control) {
	cluster, err := local.Open(local.Config{Dir: w.TempDir(), Servers: 1, Gateways: len(zones)})
	w.must(err)
	w.Cleanup(func() { _ = cluster.Close() })
	for i, gateway := range cluster.Gateways {
		path := filepath.Join(w.TempDir(), "faults")
		control, err := fault.CreateControl(path, fault.Options{})
		w.must(err)
		w.Cleanup(func() { _ = control.Close() })
		gateway.Env, controls = []string{fault.Env + "=" + path, "DRIFTPROOF_ZONE=" + zones[i]}, append(controls, control)
	}
	w.must(cluster.Start(w.ctx))
	return cluster, controls
}

// discoverer starts a driver that finds the other doors by itself.
func (w *world) discoverer(lease time.Duration, addr string) *driver {
	return w.driver(lease, "DRIVER_DISCOVER=1", "DRIFTPROOF_EXPECT_CLUSTER=", "DRIFTPROOF_ADDR="+addr)
}

// The delay is too short for any answer to be late, so only the leader's word moves the client.
func aSlowDoorIsLeft(w *world) {
	cluster, controls := w.processes(2)
	d := w.discoverer(longLease, cluster.Gateways[0].Door)
	d.acquire("dock")
	appendsVia := func(gateway int) bool { return d.appendsVia("dock", cluster.Gateways[gateway].Door) }
	slow := 0
	w.await("it uses a gateway", func() bool { slow = 1 - slow; return appendsVia(slow) })
	controls[slow].SetNetwork(fault.Network{Delay: 25 * time.Millisecond})
	w.await("it uses the other gateway", func() bool { return appendsVia(1 - slow) })
}

func silentGatewaysCostNoLease(w *world) {
	const lease = longLease / 5
	cluster, _ := w.processes(10)
	d := w.discoverer(lease, cluster.Addrs()[0])
	d.acquire("dock")
	time.Sleep(lease / 2) // in which it moves to a gateway
	for _, gateway := range cluster.Gateways {
		w.must(gateway.Signal(syscall.SIGSTOP))
		defer func() { _ = gateway.Signal(syscall.SIGCONT) }()
	}
	time.Sleep(2 * lease)
	d.append("dock", "", "a").succeeds()
}

// Most doors hang for good. The two servers that come back were killed, so no handshake is waiting there for them.
func anOutageCostsNoLease(w *world) {
	const lease = longLease / 3
	cluster, err := local.Open(local.Config{Dir: w.TempDir(), Servers: 3, Gateways: 8})
	w.must(err)
	w.Cleanup(func() { _ = cluster.Close() })
	w.must(cluster.Start(w.ctx))
	var drivers []*driver
	for i := range 4 {
		d := w.driver(lease, "DRIVER_DISCOVER=1", "DRIVER_NO_UDP=1", "DRIFTPROOF_EXPECT_CLUSTER=", "DRIFTPROOF_ADDR="+cluster.Addrs()[0])
		d.acquire(fmt.Sprint("dock-", i))
		drivers = append(drivers, d)
	}
	for _, node := range cluster.Nodes() {
		w.must(node.Signal(syscall.SIGSTOP))
		defer func() { _ = node.Signal(syscall.SIGCONT) }()
	}
	for _, server := range cluster.Servers[:2] {
		server.Kill()
	}
	time.Sleep(3 * lease)
	var starts sync.WaitGroup
	for _, server := range cluster.Servers[:2] {
		starts.Go(func() {
			if err := server.Start(w.ctx); err != nil {
				w.Error(err)
			}
		})
	}
	starts.Wait()
	for i, d := range drivers {
		d.append(fmt.Sprint("dock-", i), "", "a").succeeds()
	}
}

// noise returns text that does not compress.
func noise(size int) string {
	data := make([]byte, size)
	_, _ = rand.Read(data) // it never fails
	return base64.StdEncoding.EncodeToString(data)[:size]
}

// The largest append takes 17 s, and so does reading it.
func aSlowLinkCarriesEverythingOnce(w *world) {
	const size = 1 << 20
	events := []string{noise(size), noise(size), noise(size), noise(size)}
	writer, reader := w.driver(longLease), w.driver(longLease)
	reader.acquire("yard")
	reader.append("yard", "", events...).succeeds()
	writer.acquire("dock")
	writer.rate.Store(250_000)
	reader.rate.Store(250_000)
	reading := reader.start(command{Op: "read", Shard: "yard"})
	writer.append("dock", "", events...).succeeds()
	w.equal("the append was sent once", writer.sent.Load() < 5*size, true)
	w.equal("the stream is whole", slices.Equal(w.text("dock"), events), true)
	w.equal("the read is whole", slices.Equal(reading.succeeds().Events, events), true)
}

func lateAnswersCreateNoWork(w *world) {
	const size, appends = 200 << 10, 3
	d := w.driver(longLease)
	d.acquire("dock")
	d.append("dock", "", "a").succeeds()
	d.lag.Store(int64(2500 * time.Millisecond))
	d.append("dock", "", "b").succeeds() // until this answer comes, the door might as well be dead
	dials, sent := d.dials.Load(), d.sent.Load()
	for range appends {
		d.append("dock", "", noise(size)).succeeds()
	}
	w.equal("more dials", d.dials.Load()-dials, 0)
	w.equal("copies sent", (d.sent.Load()-sent)/size, appends)
}

// Each door takes connections and drops them unanswered, as one does that is swamped with handshakes. It does so after about
// the time that a client waits for a handshake for frames, or well after that, or for those at once.
func reconnectingIsPaced(w *world) {
	hangUps := []time.Duration{time.Second, 3 * time.Second, time.Second}
	if w.drivesGo() { // it has no other handshake to fall back on
		hangUps = hangUps[:1]
	}
	var drivers []*driver
	for i := range hangUps {
		d := w.driver(2 * longLease)
		d.acquire(fmt.Sprint("dock-", i))
		d.append(fmt.Sprint("dock-", i), "", "a").succeeds()
		d.dropsFramesAtOnce.Store(i == 2)
		drivers = append(drivers, d)
	}
	var before []int64
	var waiting []call
	for i, d := range drivers {
		before = append(before, d.dials.Load())
		d.hangUp.Store(int64(hangUps[i]))
		d.reset()
		waiting = append(waiting, d.append(fmt.Sprint("dock-", i), "", "b"))
	}
	time.Sleep(12 * time.Second)
	for i, d := range drivers {
		// The gaps are at least 0.37, 0.75, 1.5, 3 and 6 s, and each of two connections may first be made again.
		if dials, most := d.dials.Load()-before[i], d.mostDialsOfADoor(700*time.Millisecond); dials > 8 || most > 2 && i == 2 {
			w.Errorf("client %d dialled %d times in 12 s, and one door %d times at first", i, dials, most)
		}
		d.hangUp.Store(0)
	}
	for _, c := range waiting {
		c.succeeds()
	}
}

// mostDialsOfADoor counts the dropped dials within some time of the first, and logs all.
func (d *driver) mostDialsOfADoor(within time.Duration) int {
	d.network.mu.Lock()
	defer d.network.mu.Unlock()
	slices.SortFunc(d.dropped, func(a, b droppedDial) int { return a.at.Compare(b.at) })
	dials := make([]int, len(d.addrs))
	for _, dial := range d.dropped {
		after := dial.at.Sub(d.dropped[0].at)
		if d.world.Logf("a dial of door %d after %v; for frames: %t", dial.door, after.Round(time.Millisecond), dial.frames); after < within {
			dials[dial.door]++
		}
	}
	return slices.Max(dials)
}

func anotherClusterIsNeverUsed(w *world) {
	stranger, own := driftprooftest.New(w.T, single).Leader(), w.cluster.Servers()
	const unpinned = "DRIFTPROOF_EXPECT_CLUSTER="
	at := func(addrs ...string) string { return "DRIFTPROOF_ADDR=" + strings.Join(addrs, ",") }
	w.driver(longLease, at(append([]string{stranger}, own...)...), unpinned).acquire("by-majority")
	w.driver(longLease, at(stranger, own[0])).acquire("by-name")
	w.equal("held in the right cluster", w.describe("by-majority").Held && w.describe("by-name").Held, true)
	w.driver(longLease, at(stranger, own[0]), unpinned).start(command{Op: "acquire", Shard: "tie"}).fails("wrong_cluster")
	w.driver(longLease, at(stranger)).start(command{Op: "acquire", Shard: "stranger"}).fails("wrong_cluster")
}

func keysAreSentOverTLS(w *world) {
	d := w.driver(longLease)
	d.acquire("dock")
	d.append("dock", "", "a").succeeds()
	w.driver(longLease, "DRIFTPROOF_CA=", "DRIFTPROOF_TLS=true", "SSL_CERT_FILE="+w.cluster.CAFile()).acquire("by-the-system")
	w.driver(longLease, "DRIFTPROOF_KEY=wrong").start(command{Op: "read", Shard: "dock"}).fails("unauthenticated")

	_, secret, err := w.client.Admin().CreateKey(w.ctx, driftproof.Key{Name: "reader", Role: "read"})
	w.must(err)
	reader := w.driver(longLease, "DRIFTPROOF_KEY="+secret)
	w.equal("a reader's read", reader.do(command{Op: "read", Shard: "dock"}).Events, "[a]")
	reader.start(command{Op: "acquire", Shard: "yard"}).fails("denied")

	// A cluster with no keys takes no key, whether that names its own cluster or not.
	keyless := []string{"DRIFTPROOF_ADDR=" + driftprooftest.New(w.T, single).Leader(), "DRIFTPROOF_EXPECT_CLUSTER=", "DRIFTPROOF_CA="}
	w.driver(longLease, keyless...).start(command{Op: "acquire", Shard: "dock"}).fails("wrong_cluster")
	w.driver(longLease, append(keyless, "DRIFTPROOF_KEY=dp_old")...).start(command{Op: "acquire", Shard: "dock"}).fails("unauthenticated")
}

// A client gives up a session after 5 s in which its appends fail, and 10 s more. An idle stream that breaks is no such failure.
func aQuietHolderOutlastsABrokenConnection(w *world) {
	d := w.driver(shortLease)
	d.acquire("dock")
	d.append("dock", "", "a").succeeds()
	time.Sleep(5200 * time.Millisecond)
	d.reset()
	time.Sleep(11500 * time.Millisecond)
	d.append("dock", "", "b").succeeds()
}
