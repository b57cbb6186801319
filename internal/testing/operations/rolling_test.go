//go:build integration

package operations

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

// upgradeSteps returns the two blocks of commands in the manual's section on upgrades: for each node, and at the end.
func upgradeSteps(t *testing.T) (eachNode, atEnd []string) {
	page, err := os.ReadFile("../../../docs/deploying.md")
	check(t, err)
	_, section, _ := strings.Cut(string(page), "\n## Upgrades\n")
	section, _, _ = strings.Cut(section, "\n## ")
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)\n```").FindAllStringSubmatch(section, -1)
	if len(blocks) != 2 {
		t.Fatalf("the section has %d blocks of commands", len(blocks))
	}
	return strings.Split(blocks[0][1], "\n"), strings.Split(blocks[1][1], "\n")
}

// rollout is a cluster under load that is being upgraded.
type rollout struct {
	cluster
	work   *load
	admin  driftproof.Admin
	stages []string
}

// follow runs the manual's commands, for a node that is to run a program. An empty one is the earlier release.
func (r *rollout) follow(steps []string, n *local.Node, program string) (output string) {
	for _, line := range steps {
		line, _, _ = strings.Cut(line, "#")
		switch words := strings.Fields(line); words[0] {
		case "install":
			n.Program = program
		case "systemctl":
			check(r.t, n.Stop())
			check(r.t, n.Start(deadline(r.t)))
		case "driftproof":
			output += succeeds(r.t, r.command(words[1:]...))
		default:
			r.t.Fatalf("the test does not know the step %q", line)
		}
	}
	return output
}

// settle waits until the cluster is whole and has taken more appends, and notes the longest wait since the last call.
func (r *rollout) settle(stage string) {
	r.healthy()
	r.work.advance(200)
	r.stages = append(r.stages, fmt.Sprintf("%s: %d ms", stage, time.Duration(r.work.longest.Swap(0)).Milliseconds()))
}

func (r *rollout) kill(n *local.Node) {
	n.Kill()
	r.work.advance(200)
	check(r.t, n.Start(deadline(r.t)))
	r.settle("kill " + n.Name)
}

func (r *rollout) leader() *local.Node { return r.Servers[r.healthy().Leader-1] }

// compare has every server save a snapshot, which an erasure does, and requires that all states are the same bytes.
func (r *rollout) compare(stateFormat byte) {
	put(r.t, r.client(), "scrap", 1)
	succeeds(r.t, r.command("trim", "scrap", "--before", fmt.Sprint(readAll(r.t, r.client(), "scrap").Next)))
	succeeds(r.t, r.command("erase"))
	for _, n := range r.Servers {
		files, _ := filepath.Glob(filepath.Join(n.Dir, "snapshot", "*.snap"))
		if data, err := os.ReadFile(slices.Max(files)); err != nil || !bytes.Contains(data, append([]byte("DPSTATE"), stateFormat)) {
			r.t.Fatalf("the latest snapshot of %s is not of format %d (%v)", n.Name, stateFormat, err)
		}
	}
	succeeds(r.t, r.command("verify"))
	r.settle("erase and verify")
}

// refill gives a follower an empty disk, so that it loads another server's snapshot.
func (r *rollout) refill(n *local.Node) {
	n.Kill()
	check(r.t, os.RemoveAll(n.Dir))
	check(r.t, n.Start(deadline(r.t)))
	r.settle("empty " + n.Name)
}

// refusesOldRelease requires that the node stops on the earlier release and names the next, and that it then runs on that one.
func (r *rollout) refusesOldRelease(n *local.Node, what string, emptied bool) {
	next := n.Program
	check(r.t, n.Stop())
	if emptied {
		check(r.t, os.RemoveAll(n.Dir))
	}
	check(r.t, os.Remove(n.LogFile))
	n.Program = ""
	_ = n.Start(deadline(r.t)) // it may end before or after it listens
	select {
	case <-n.Done():
	case <-deadline(r.t).Done():
		r.t.Fatalf("%s goes on running the earlier release", n.Name)
	}
	log, err := os.ReadFile(n.LogFile)
	check(r.t, errors.Join(err, contains(string(log), what+" is at version 4", "run release "+nextRelease)))
	if n.Err() == nil || regexp.MustCompile("garbled|damaged").Match(log) {
		r.t.Fatalf("%s ended with %v:\n%s", n.Name, n.Err(), log)
	}
	n.Program = next
	check(r.t, n.Start(deadline(r.t)))
	r.settle("refuse " + n.Name)
}

// A lost lease or a wrong number fails the load. With -v the test prints the longest wait of an append in each stage.
func TestRollingUpgrade(t *testing.T) {
	t.Parallel()
	earlier, next := buildEarlierRelease(t), buildNextRelease(t)
	eachNode, atEnd := upgradeSteps(t)
	r := &rollout{cluster: startWithProgram(t, earlier, local.Config{Servers: 3, StorageSets: 1, Gateways: 2, Secure: true})}
	r.admin = r.client().Admin()
	var nodes []driftproof.StorageNode
	for _, n := range r.Storage {
		nodes = append(nodes, driftproof.StorageNode{ID: n.ID, PeerAddr: n.Peer})
	}
	_, err := r.admin.AddSet(deadline(t), nodes...)
	check(t, err)
	r.work = r.load(40, "a", "b", "c", "d", "e", "f", "g", "h")
	r.settle("start")

	all := r.Nodes()
	for i, n := range all {
		if i > 0 {
			fails(t, r.command("upgrade", "finish"), "stays at version 3", strings.NewReplacer("server-", "server ", "storage-", "storage node ",
				"gateway-1", "gateway "+n.Door, "gateway-2", "gateway "+n.Door).Replace(n.Name)+" runs release")
		}
		r.follow(eachNode, n, next)
		r.settle("upgrade " + n.Name)
		r.kill(r.leader())
		r.kill(n)
		if i == 1 { // the servers differ, and each release reads what the other wrote
			r.compare(3)
			r.refill(all[2])
			r.follow(eachNode, all[0], "")
			r.settle("downgrade " + all[0].Name)
			r.kill(all[0])
			r.follow(eachNode, all[0], next)
			r.settle("upgrade " + all[0].Name)
		}
	}
	r.compare(3)
	for _, n := range []*local.Node{r.leader(), r.Storage[0], r.Gateways[0]} { // it is still not too late
		r.follow(eachNode, n, "")
		r.settle("downgrade " + n.Name)
		r.follow(eachNode, n, next)
		r.settle("upgrade " + n.Name)
	}
	r.Storage[1].Kill()
	fails(t, r.command("upgrade", "finish"), "storage node 102 does not answer")
	check(t, r.Storage[1].Start(deadline(t)))
	r.settle("kill " + r.Storage[1].Name)

	check(t, contains(r.follow(atEnd, nil, ""), "Cluster version 3. Every node supports a higher one", "Release "+nextRelease+", for versions up to 4: server 1",
		"storage node 103", "gateway "+r.Gateways[1].Door, "now at version 4"))
	r.kill(r.leader())
	check(t, contains(succeeds(t, r.command("upgrade", "finish")), "already at version 4"))
	if err := r.admin.RaiseVersion(deadline(t), 3); !errors.Is(err, driftproof.ErrInvalid) {
		t.Errorf("lowering the version gave %v", err)
	}
	r.compare(4)
	r.refill(r.Servers[0])
	for _, n := range []*local.Node{r.Servers[1], r.Storage[2]} {
		eventually(t, func() error { return contains(only(t, n.Dir, "driftproof.*"), "driftproof.v4") })
		r.refusesOldRelease(n, "the data folder "+n.Dir, false)
		r.refusesOldRelease(n, "the cluster", true)
	}
	r.refusesOldRelease(r.Gateways[0], "the cluster", false)

	r.work.stop()
	succeeds(t, r.command("verify"))
	for shard, tail := range r.work.tails() {
		if info := readAll(t, r.client(), shard); info.Next != tail+1 || !info.Held {
			t.Errorf("%s was confirmed through %d, and is %+v", shard, tail, info)
		}
	}
	t.Logf("the longest wait of an append in each stage, with %v confirmed:\n%s", r.work.tails(), strings.Join(r.stages, "\n"))
}
