//go:build integration

package operations

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/testing/releases"
)

func upgradeSection(t *testing.T) string {
	page, err := os.ReadFile("../../../docs/operate/deploying.md")
	check(t, err)
	_, section, _ := strings.Cut(string(page), "\n## Upgrades\n")
	section, _, _ = strings.Cut(section, "\n## ")
	return section
}

// checkStepsNameNewSettings requires that of each setting which would keep a node from going back. A config file's keys are these commands' flags.
func checkStepsNameNewSettings(t *testing.T, earlier, next string) {
	settings := func(program string) (keys []string) {
		for _, command := range []string{"found", "server", "storage", "gateway"} {
			help := succeeds(t, exec.Command(program, command, "--help"))
			for _, flag := range regexp.MustCompile(`(?m)^ +--([a-z-]+)`).FindAllStringSubmatch(help, -1) {
				keys = append(keys, strings.ReplaceAll(flag[1], "-", "_"))
			}
		}
		return keys
	}
	known, section := settings(earlier), upgradeSection(t)
	if !slices.Contains(known, "record_dir") {
		t.Fatalf("the earlier release's settings are %v", known)
	}
	for _, key := range settings(next) {
		if !slices.Contains(known, key) && !strings.Contains(section, "`"+key+"`") {
			t.Errorf("the steps for going back do not name the setting %s", key)
		}
	}
}

// upgradeSteps returns the two blocks of commands in the manual's section on upgrades: for each node, and at the end.
func upgradeSteps(t *testing.T) (eachNode, atEnd []string) {
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)\n```").FindAllStringSubmatch(upgradeSection(t), -1)
	if len(blocks) != 2 {
		t.Fatalf("the section has %d blocks of commands", len(blocks))
	}
	return strings.Split(blocks[0][1], "\n"), strings.Split(blocks[1][1], "\n")
}

// rollout is a cluster under load that is being upgraded.
type rollout struct {
	cluster
	// earlier and next are the two releases' programs.
	earlier, next string
	archive       string
	work          *load
	attached      *earlierClients
	admin         driftproof.Admin
	stages        []string
	rounds        int // of operate
}

// run prepares a command of one of the releases.
func (r *rollout) run(program string, args ...string) *exec.Cmd {
	cmd := exec.Command(program, args...)
	cmd.Env = r.env()
	return cmd
}

// operate runs most kinds of command. What each leaves in the log and the state must suit every node, so it must
// come before compare. A key that one release has made must also work in the other's hands.
func (r *rollout) operate(program, other string) {
	r.rounds++
	name := fmt.Sprint("round", r.rounds)
	do := func(line string) {
		r.t.Helper()
		succeeds(r.t, r.run(program, strings.Fields(strings.ReplaceAll(line, "NAME", name))...))
	}
	for _, line := range []string{"pool create NAME --shards 4", "pool pause NAME", "pool resume NAME", "group create NAME-group --prefix earlier/ --shares 2",
		"group peek NAME-group --share 0", "retention set NAME/ --prefix --max-age 1d", "set drain 1", "set resume 1", "shards", "run NAME-lock /bin/true", "pool retire NAME"} {
		do(line)
	}
	secret, err := r.run(program, "key", "create", name, "--role", "write").Output()
	check(r.t, err)
	appending := r.run(other, "append", name+"-stream")
	appending.Env, appending.Stdin = append(appending.Env, "DRIFTPROOF_KEY="+strings.TrimSpace(string(secret))), strings.NewReader("one\ntwo\n")
	succeeds(r.t, appending)
	do("trim NAME-stream --before 2")
	r.fillArchive(program)
	r.settle("operate")
}

// fillArchive takes backups, each of which ends a run, until every set has put another merged run in the archive.
func (r *rollout) fillArchive(program string) {
	count := func(pattern string) int {
		names, _ := filepath.Glob(filepath.Join(r.archive, r.ID, pattern)) // the pattern is valid
		return len(names)
	}
	own, other := count("0*.run"), count("set1-*.run")
	for range 17 {
		r.work.advance(1)
		succeeds(r.t, r.run(program, "backup", "--to", filepath.Join(r.archive, "..", "backups"), "--new-folder"))
	}
	eventually(r.t, func() error {
		if count("0*.run") == own || count("set1-*.run") == other {
			return errors.New("a set has archived no further run")
		}
		return nil
	})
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
	r.attached.advance()
	r.stages = append(r.stages, fmt.Sprintf("%s: %d ms", stage, time.Duration(r.work.longest.Swap(0)).Milliseconds()))
}

func (r *rollout) kill(n *local.Node) {
	n.Kill()
	r.work.advance(200)
	check(r.t, n.Start(deadline(r.t)))
	r.settle("kill " + n.Name)
}

func (r *rollout) leader() *local.Node { return r.Servers[r.healthy().Leader-1] }

func (r *rollout) leadFrom(n *local.Node) {
	eventually(r.t, func() error {
		if r.leader() == n {
			return nil
		}
		return errors.Join(fmt.Errorf("%s does not lead", n.Name), r.command("member", "transfer", fmt.Sprint(n.ID)).Run())
	})
}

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
	check(r.t, errors.Join(err, contains(string(log), what+" is at version 8", "run release "+nextRelease)))
	if n.Err() == nil || regexp.MustCompile("garbled|damaged").Match(log) {
		r.t.Fatalf("%s ended with %v:\n%s", n.Name, n.Err(), log)
	}
	n.Program = next
	check(r.t, n.Start(deadline(r.t)))
	r.settle("refuse " + n.Name)
}

// A lost lease or a wrong number fails the load, or the earlier release's clients.
// With -v the test prints the longest wait of an append in each stage.
func TestRollingUpgrade(t *testing.T) {
	t.Parallel()
	earlier, next := releases.Earlier(t), buildNextRelease(t)
	eachNode, atEnd := upgradeSteps(t)
	checkStepsNameNewSettings(t, earlier, next)
	r := &rollout{earlier: earlier, next: next, archive: filepath.Join(t.TempDir(), "archive")}
	check(t, os.Mkdir(r.archive, 0o700))
	r.cluster = startWithProgram(t, earlier, local.Config{Servers: 3, StorageSets: 1, Gateways: 2, Secure: true}, "--archive", r.archive, "--archive-after", "1s")
	r.admin = r.client().Admin()
	var nodes []driftproof.StorageNode
	for _, n := range r.Storage {
		nodes = append(nodes, driftproof.StorageNode{ID: n.ID, PeerAddr: n.Peer})
	}
	_, err := r.admin.AddSet(deadline(t), nodes...)
	check(t, err)
	r.work = r.load(40, "a", "b", "c", "d", "e", "f", "g", "h")
	r.attached = r.attachEarlierClients()
	r.settle("start")
	r.operate(earlier, next)

	all := r.Nodes()
	for i, n := range all {
		if i > 0 {
			fails(t, r.command("upgrade", "finish"), "stays at version 7", strings.NewReplacer("server-", "server ", "storage-", "storage node ",
				"gateway-1", "gateway "+n.Door, "gateway-2", "gateway "+n.Door).Replace(n.Name)+" runs release")
		}
		r.follow(eachNode, n, next)
		r.settle("upgrade " + n.Name)
		r.kill(r.leader())
		r.kill(n)
		if i == 1 { // the servers differ, and each release reads what the other wrote
			r.leadFrom(all[0])
			r.operate(next, earlier)
			r.compare(7)
			r.leadFrom(all[2])
			r.operate(next, earlier)
			r.compare(7)
			r.leadFrom(all[0])
			r.refill(all[2])
			r.follow(eachNode, all[0], "")
			r.settle("downgrade " + all[0].Name)
			r.kill(all[0])
			r.follow(eachNode, all[0], next)
			r.settle("upgrade " + all[0].Name)
		}
	}
	r.operate(earlier, next)
	r.compare(7)
	succeeds(t, r.run(earlier, "restore", "--check", filepath.Join(r.archive, "..", "backups")))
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

	check(t, contains(r.follow(atEnd, nil, ""), "Cluster version 7. Every node supports a higher one", "Release "+nextRelease+", for versions up to 8: server 1",
		"storage node 103", "gateway "+r.Gateways[1].Door, "now at version 8"))
	r.kill(r.leader())
	check(t, contains(succeeds(t, r.command("upgrade", "finish")), "already at version 8"))
	if err := r.admin.RaiseVersion(deadline(t), 7); !errors.Is(err, driftproof.ErrInvalid) {
		t.Errorf("lowering the version gave %v", err)
	}
	r.operate(next, earlier)
	r.compare(8)
	succeeds(t, r.run(next, "restore", "--check", filepath.Join(r.archive, "..", "backups")))
	r.refill(r.Servers[0])
	for _, n := range []*local.Node{r.Servers[1], r.Storage[2]} {
		eventually(t, func() error { return contains(only(t, n.Dir, "driftproof.*"), "driftproof.v8") })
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
