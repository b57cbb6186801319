package operations

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/sys/fault"
)

// startSets runs each node as a process with small runs. It adds no set.
func startSets(t *testing.T, config local.Config, args ...string) cluster {
	t.Helper()
	t.Parallel()
	c := open(t, config)
	for _, n := range c.Nodes() {
		if n.Env = []string{smallRunsEnv + "=1"}; n.ID != 0 {
			n.Args = args
		}
	}
	t.Cleanup(func() {
		for _, n := range c.Nodes() {
			if log, _ := os.ReadFile(n.LogFile); t.Failed() {
				t.Logf("%s:\n%s", n.Name, log[max(len(log)-8<<10, 0):])
			}
		}
	})
	check(t, c.Start(deadline(t)))
	c.healthy()
	return c
}

func spec(n *local.Node) string { return fmt.Sprintf("%d=%s", n.ID, n.Peer) }

func (c cluster) set(args ...string) string {
	c.t.Helper()
	return succeeds(c.t, c.command(append([]string{"set"}, args...)...))
}

func (c cluster) addSet(nodes []*local.Node) string {
	c.t.Helper()
	args := []string{"add"}
	for _, n := range nodes {
		args = append(args, spec(n))
	}
	return c.set(args...)
}

// spare starts a storage node that is in no set.
func (c cluster) spare() *local.Node {
	c.t.Helper()
	n, err := c.AddStorage()
	check(c.t, err)
	n.Env, n.Args = c.Servers[0].Env, c.Servers[0].Args
	check(c.t, n.Start(deadline(c.t)))
	return n
}

// says waits until the status has a health, and reasons with all the given words.
func (c cluster) says(health driftproof.Health, words ...string) {
	c.t.Helper()
	admin := c.client().Admin()
	eventually(c.t, func() error {
		status, err := admin.Status(deadline(c.t))
		if err == nil && status.Health != health {
			err = fmt.Errorf("the cluster is %s: %q", status.Health, status.Reasons)
		}
		return errors.Join(err, contains(strings.Join(status.Reasons, "\n"), words...))
	})
}

// spreadShards makes 256 shards, one in each slot, and returns one that each of so many sets takes once they are all added.
func spreadShards(t *testing.T, client *driftproof.Client, count int) (shards []string) {
	check(t, client.Admin().PutPool(deadline(t), driftproof.Pool{Name: "filler", Shards: 1})) // it takes the id 0
	var owners, among []wire.SetID
	for set := range wire.SetID(count) {
		among = append(among, set)
		owners = sets.Balance(owners, among)
	}
	for id := 1; len(shards) < count; id++ {
		name := fmt.Sprint("shard-", id)
		if put(t, client, name, 0); int(owners[sets.NamedSlot(wire.ShardID(id))]) == len(shards) {
			shards = append(shards, name)
		}
	}
	return shards
}

// feedReader checks that a feed gives every event once and in order, whichever server it asks next.
type feedReader struct {
	cluster
	position []byte
	next     map[string]driftproof.Seq
}

func (f *feedReader) catchUp(from *local.Node) {
	f.t.Helper()
	config := f.config()
	config.Addrs, config.NoDiscovery = []string{from.Door}, true
	for page, err := range dial(f.t, config).Feed(deadline(f.t), driftproof.FeedOptions{Position: f.position}) {
		check(f.t, err)
		for _, e := range page.Events {
			if f.next[e.Shard]++; e.Seq != f.next[e.Shard] || string(e.Data) != string(payload(e.Shard, e.Seq)) {
				f.t.Fatalf("the feed gave event %d of %s in the place of %d", e.Seq, e.Shard, f.next[e.Shard])
			}
		}
		f.position = page.Position
	}
}

func (f *feedReader) reaches(from *local.Node, tails map[string]driftproof.Seq) {
	f.t.Helper()
	f.catchUp(from)
	for shard, tail := range tails {
		if f.next[shard] < tail {
			f.t.Fatalf("the feed ends %s at %d, and %d was confirmed", shard, f.next[shard], tail)
		}
	}
}

func TestAnOperatorChangesSetsUnderLoad(t *testing.T) {
	c := startSets(t, local.Config{StorageSets: 2, Gateways: 1, Secure: true})
	client := c.client()
	shards := spreadShards(t, client, 3)
	busy := c.load(48, shards...)
	feed, turn := &feedReader{cluster: c, next: map[string]driftproof.Seq{}}, 0
	step := func() {
		t.Helper()
		busy.advance(100)
		turn++
		feed.reaches(c.Servers[turn%3], busy.tails())
	}
	step()
	before := feed.position
	seenBefore := map[string]driftproof.Seq{}
	for shard, next := range feed.next {
		seenBefore[shard] = next
	}
	for range 2 {
		check(t, contains(c.addSet(c.Sets[0]), "Added set 1"))
	}
	check(t, contains(c.addSet(c.Sets[1]), "Added set 2"))
	step()
	check(t, contains(succeeds(t, c.command("verify")), "Storage nodes [101 102 103 104 105 106] agree"))

	// A dead node is replaced, and then a living one. The set must then do without a third.
	dead, living, first, second := c.Sets[0][0], c.Sets[0][1], c.spare(), c.spare()
	dead.Kill()
	step()
	c.says(driftproof.Degraded, "storage node 101 of set 1: does not answer")
	fails(t, c.command("verify"), "storage node 101 of set 1 could not be compared")
	for range 2 {
		check(t, contains(c.set("replace", "101", spec(first)), "node 101 can be stopped"))
	}
	c.set("replace", "102", spec(second))
	living.Kill()
	c.Sets[0][2].Kill()
	step()
	check(t, os.RemoveAll(c.Sets[0][2].Dir))
	check(t, c.Sets[0][2].Start(deadline(t)))
	c.healthy()

	c.set("drain", "1")
	step()
	c.set("resume", "1")
	step()
	fails(t, c.command("set", "remove", "1"), "drain it first")
	c.set("drain", "1")
	check(t, contains(c.set("remove", "1"), "Set 1 is removed"))
	for _, n := range []*local.Node{first, second, c.Sets[0][2]} {
		n.Kill()
	}
	step()
	busy.stop()
	status := c.healthy()
	if got := fmt.Sprintln(status.Sets[0].Slots, status.Sets[1].State, status.Sets[2].Slots); got != "128 removed 128\n" {
		t.Errorf("the sets are %+v", status.Sets)
	}
	for shard, tail := range busy.tails() {
		if info := readAll(t, client, shard); info.Next != tail+1 {
			t.Errorf("%s ends before %d, and %d was its last event", shard, info.Next, tail)
		}
	}
	(&feedReader{c, before, seenBefore}).reaches(c.Gateways[0], busy.tails())
	succeeds(t, c.command("verify"))
}

func TestAStoppedSetOfFiveStopsNothingElse(t *testing.T) {
	c := startSets(t, local.Config{StorageSets: 2, SetSize: 5})
	client := c.client()
	shards := spreadShards(t, client, 3)
	c.addSet(c.Sets[0])
	c.addSet(c.Sets[1])
	others, own := c.load(48, shards[0], shards[2]), c.load(48, shards[1])
	for _, n := range c.Sets[0][:2] {
		own.advance(100)
		n.Kill()
	}
	own.advance(100)
	holder, err := client.Describe(deadline(t), shards[1])
	check(t, err)

	c.Sets[0][2].Kill()
	c.says(driftproof.Down, "set 1: it has no majority")
	fails(t, c.command("status"), "storage set has stopped")
	c.shows(c.Servers[slices.IndexFunc(c.Servers, func(n *local.Node) bool { return c.scrape(n)["driftproof_leader"] == 1 })],
		map[string]float64{`set_stopped{set="1"}`: 1, `set_stopped{set="2"}`: 0, `set_nodes_well{set="1"}`: 2, `set_nodes{set="1"}`: 5})
	c.Sets[0][3].Kill()
	c.Sets[0][4].Kill()
	stopped := own.tails()[shards[1]]

	// Reads, feeds and backups wait or fail, but give nothing with a hole. A lease of the set's is granted and renewed meanwhile.
	quick := append(c.env(), "DRIFTPROOF_TIMEOUT=3s")
	var waiting sync.WaitGroup
	for _, args := range [][]string{{"read", shards[1]}, {"feed", shards[1]}, {"backup", "--new-folder", filepath.Join(t.TempDir(), "b")}} {
		waiting.Go(func() {
			if out, err := command(quick, args...).Output(); err == nil || len(out) > 0 {
				t.Errorf("without set 1, %v gave %v and %.100q", args, err, out)
			}
		})
	}
	waiting.Wait()
	others.advance(100)
	others.stop()
	readAll(t, client, shards[0])
	readAll(t, client, shards[2])
	if now := own.tails()[shards[1]]; now != stopped {
		t.Errorf("events %d to %d were confirmed with no node to store them", stopped, now)
	}

	// Draining it lets its shards go on at once, under the same leases.
	c.set("drain", "1")
	own.advance(100)
	own.stop()
	c.says(driftproof.Degraded, "set 1: it has no majority")
	check(t, c.Start(deadline(t)))
	c.healthy()
	if info := readAll(t, client, shards[1]); !info.Held || info.Token != holder.Token || info.Next != own.tails()[shards[1]]+1 {
		t.Errorf("the shard was %+v, and is %+v", holder, info)
	}
	succeeds(t, c.command("verify"))
}

func TestChangesOfSetsThatWouldHarmAreRefused(t *testing.T) {
	c := startSets(t, local.Config{StorageSets: 1})
	a, b, d := spec(c.Sets[0][0]), spec(c.Sets[0][1]), spec(c.Sets[0][2])
	refused := func(why string, args ...string) {
		t.Helper()
		fails(t, c.command(args...), why)
	}
	c.Sets[0][2].Kill()
	refused("storage node 103 does not answer", "set", "add", a, b, d)
	check(t, c.Start(deadline(t)))
	refused("3 or 5 storage nodes, not 2", "set", "add", a, b)
	refused("its own id", "set", "add", a, b, b)
	refused("the id 2 belongs to", "set", "add", a, b, spec(c.Servers[1]))
	refused("storage node 104 does not answer", "set", "add", a, b, "104="+c.Sets[0][2].Peer)
	refused("ID=PEER_ADDR", "set", "add", a, b, "db3")
	refused("only one that takes appends", "set", "drain", "0")
	refused("there is no set 1", "set", "drain", "1")
	if all, err := c.client().Admin().Sets(deadline(t)); err != nil || len(all) != 1 || all[0].Slots != sets.Slots {
		t.Fatalf("after those the sets are %+v, %v", all, err)
	}

	post := func(call, body string, wanted ...string) {
		t.Helper()
		_, text := c.http(c.Servers[0], "POST /driftproof.v1.Driftproof/"+call, body)
		check(t, contains(strings.ReplaceAll(text, " ", ""), wanted...))
	}
	var nodes []string
	for _, n := range c.Sets[0] {
		nodes = append(nodes, fmt.Sprintf(`{"id": %d, "peerAddr": %q}`, n.ID, n.Peer))
	}
	post("ChangeSets", `{"action": "ACTION_ADD", "nodes": [`+strings.Join(nodes, ",")+`]}`, `"id":1,`, `"slots":128`)
	post("ChangeSets", `{"action": "ACTION_DRAIN"}`, "needsaset")
	c.healthy()
	post("ListSets", `{}`, c.Sets[0][2].Peer, c.Servers[0].Peer)

	learner, err := c.AddServer()
	check(t, err)
	refused("belongs to a storage node of set 1", "member", "add", "101="+learner.Peer+","+learner.Door)
	succeeds(t, c.command("member", "add", "4="+learner.Peer+","+learner.Door))
	refused("that no server has", "set", "replace", "101", spec(learner))
	refused("id of its own", "set", "replace", "101", a)
	refused("belongs to a node of set 1", "set", "replace", "101", b)
	refused("no set has a storage node 77", "set", "replace", "77", spec(c.spare()))
	refused("the servers hold set 0", "set", "replace", "1", spec(c.Storage[3]))
	refused("not removed", "set", "remove", "0")

	controlFile := filepath.Join(t.TempDir(), "faults")
	control, err := fault.CreateControl(controlFile, fault.Options{})
	check(t, err)
	defer control.Close()
	for _, n := range []*local.Node{c.Servers[2], c.Storage[3]} {
		check(t, n.Stop())
		n.Env = append(n.Env, fault.Env+"="+controlFile)
		check(t, n.Start(deadline(t)))
	}
	c.set("drain", "1")
	control.SetFull(true)
	refused("storage node 104 has no room", "set", "replace", "101", spec(c.Storage[3]))
	admin := c.client().Admin()
	eventually(t, func() error {
		all, err := admin.Sets(deadline(t))
		return errors.Join(err, contains(fmt.Sprint(all), "less than its reserve"))
	})
	refused("server 3 has no room", "set", "remove", "1")
}

func TestAStorageNodeHasAServersProtections(t *testing.T) {
	c := startSets(t, local.Config{StorageSets: 1, Secure: true})
	shard := spreadShards(t, c.client(), 2)[1]
	c.addSet(c.Sets[0])
	busy, n := c.load(48, shard), c.Sets[0][0]
	busy.advance(400)
	c.healthy()
	status := func(n *local.Node, request string, want int, headers ...string) {
		t.Helper()
		eventually(t, func() error {
			if code, text := c.http(n, request, "{}", headers...); code != want {
				return fmt.Errorf("%s gave %d, not %d: %.200s", request, code, want, text)
			}
			return nil
		})
	}
	status(n, "GET /readyz", http.StatusOK, "Authorization", "")
	status(n, "GET /metrics", http.StatusUnauthorized, "Authorization", "")
	status(n, "GET /debug/pprof/", http.StatusForbidden, "Authorization", "Bearer "+c.newKey(driftproof.RoleRead, ""))
	status(n, "POST /driftproof.v1.Driftproof/Status", http.StatusNotFound)
	eventually(t, func() error {
		if samples := c.scrape(n); samples["driftproof_sealed_events"] == 0 || samples["driftproof_bundle_sync_seconds_sum"] == 0 ||
			samples["driftproof_disk_free_bytes"] == 0 || samples["driftproof_problem"] != 0 {
			return fmt.Errorf("the node reports %v", samples)
		}
		return nil
	})

	elsewhere := fmt.Sprintf("127.0.0.1:%d", freePort(t))
	again := func(n *local.Node, why string, args ...string) {
		t.Helper()
		fails(t, command(nil, slices.Concat(n.Command()[1:], []string{"--peer-listen", elsewhere, "--listen", ""}, args)...), why)
	}
	again(n, "in use by another process")
	again(n, "is a clone", "--dir", t.TempDir())
	again(n, "is the certificate of", "--id", "102")
	again(n, "not a loopback address", "--dir", t.TempDir(), "--tls-cert=", "--tls-key=", "--tls-ca=", "--peer-listen", "0.0.0.0:0")
	check(t, c.Sets[0][1].Stop())
	again(n, "belongs to node 102", "--dir", c.Sets[0][1].Dir)

	// With a majority's disks full, the set's appends wait, and then go on.
	controlFile := filepath.Join(t.TempDir(), "faults")
	control, err := fault.CreateControl(controlFile, fault.Options{})
	check(t, err)
	defer control.Close()
	check(t, n.Stop())
	for _, n := range c.Sets[0][:2] {
		n.Env = append(n.Env, fault.Env+"="+controlFile)
	}
	check(t, c.Start(deadline(t)))
	c.healthy()
	control.SetFull(true)
	c.says(driftproof.Down, "storage node 101 of set 1: has less than its reserve", "set 1: too few of its nodes have disk space")
	status(n, "GET /readyz", http.StatusServiceUnavailable)
	put(t, c.client(), "shard-1", 5)
	control.SetFull(false)
	busy.advance(100)
	busy.stop()
	readAll(t, c.client(), shard)
}

func TestVerifyNamesAStorageNodeWithADamagedRun(t *testing.T) {
	c := startSets(t, local.Config{StorageSets: 1})
	c.addSet(c.Sets[0])
	c.set("drain", "0")
	client := c.client()
	put(t, client, "a", 100)
	c.backup() // which seals the events
	var runs []string
	eventually(t, func() (err error) {
		if runs, err = filepath.Glob(filepath.Join(c.Sets[0][1].Dir, "sets/1/runs/*e-*.run")); err == nil {
			if runs = slices.DeleteFunc(runs, func(name string) bool { return strings.Contains(name, "-0e-") }); len(runs) == 0 {
				err = errors.New("there is no run yet")
			}
		}
		return err
	})
	check(t, contains(succeeds(t, c.command("verify")), "on 100 events"))
	for _, name := range runs {
		f, err := os.OpenFile(name, os.O_WRONLY, 0)
		check(t, err)
		_, err = f.WriteAt([]byte("damage"), 20)
		check(t, errors.Join(err, f.Close()))
	}
	fails(t, c.command("verify"), "storage node 102 of set 1", "checksum")
	readAll(t, client, "a")
	eventually(t, func() error { return c.command("verify").Run() })
}

func TestAStoppedSetHoldsUpNoOtherShardOfTheSameClient(t *testing.T) {
	c := startSets(t, local.Config{StorageSets: 1})
	client := c.client()
	shards := spreadShards(t, client, 2)
	c.addSet(c.Sets[0])
	free, err := client.Acquire(deadline(t), shards[0])
	check(t, err)
	stuck, err := client.Acquire(deadline(t), shards[1])
	check(t, err)
	send := func(l *driftproof.Lease) {
		check(t, l.Send(deadline(t), fmt.Append(nil, l.Next()), payload(l.Shard(), l.Next())))
	}
	flush := func(l *driftproof.Lease) {
		_, err := l.Flush(deadline(t))
		check(t, err)
	}
	signal := func(sig os.Signal) {
		for _, n := range c.Sets[0] {
			check(t, n.Signal(sig))
		}
	}
	// After a slow answer, a client sends nothing more while it awaits one.
	for range 2 {
		signal(syscall.SIGSTOP)
		send(stuck)
		c.says(driftproof.Down, "set 1: it has no majority")
		signal(syscall.SIGCONT)
		flush(stuck)
		c.healthy()
	}
	signal(syscall.SIGSTOP)
	send(stuck)
	c.says(driftproof.Down, "set 1: it has no majority")
	for range 100 {
		send(free)
		flush(free)
	}
	signal(syscall.SIGCONT)
	flush(stuck)
	if info := readAll(t, client, shards[1]); info.Next != 4 {
		t.Errorf("three events were sent, and the shard is %+v", info)
	}
}
