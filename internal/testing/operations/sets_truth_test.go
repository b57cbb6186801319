package operations

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/sys/fault"
)

// startOneSet has all events go to set 1.
func startOneSet(t *testing.T) (cluster, *driftproof.Client) {
	c := startSets(t, local.Config{StorageSets: 1})
	c.addSet(c.Sets[0])
	c.set("drain", "0")
	client := c.client()
	put(t, client, "a", 20)
	c.healthy()
	return c, client
}

func TestANodeThatHasJustDiedIsNeverCalledHealthy(t *testing.T) {
	c, client := startOneSet(t)
	for round := range 6 {
		n := c.Sets[0][round%3]
		n.Kill()
		if status, err := client.Admin().Status(deadline(t)); err != nil || status.Health == driftproof.Healthy {
			t.Fatalf("right after %s was killed, the cluster is %s, with the error %v", n.Name, status.Health, err)
		}
		check(t, os.RemoveAll(n.Dir))
		check(t, n.Start(deadline(t)))
		c.healthy()
	}
	if info := readAll(t, client, "a"); info.Next != 21 {
		t.Errorf("the stream ends before %d", info.Next)
	}
}

func (c cluster) readiness(n *local.Node, want int, words ...string) {
	c.t.Helper()
	eventually(c.t, func() error {
		code, text := c.http(n, "GET /readyz", "")
		if code == http.StatusOK && want != code {
			c.t.Fatalf("%s is ready", n.Name)
		} else if code != want {
			return fmt.Errorf("%s gives %d: %s", n.Name, code, text)
		}
		return contains(text, words...)
	})
}

func TestAnEmptiedStorageNodeIsNotReadyUntilItHasItsEvents(t *testing.T) {
	c, _ := startOneSet(t)
	spare, emptied := c.spare(), c.Sets[0][0]
	c.readiness(spare, http.StatusOK)
	for _, n := range c.Nodes() {
		n.Kill()
	}
	check(t, os.RemoveAll(emptied.Dir))
	check(t, emptied.Start(deadline(t)))
	c.readiness(emptied, http.StatusServiceUnavailable, "cannot tell")
	for _, n := range c.Servers {
		check(t, n.Start(deadline(t)))
	}
	c.readiness(emptied, http.StatusServiceUnavailable, "is missing")
	check(t, c.Start(deadline(t)))
	c.readiness(emptied, http.StatusOK)
}

func TestABlockedRemovalSaysWhyAndCanBeCancelled(t *testing.T) {
	c, client := startOneSet(t)
	c.set("resume", "0")
	c.set("drain", "1")
	down := c.Servers[c.healthy().Leader%3]
	down.Kill()
	said, err := os.Create(filepath.Join(t.TempDir(), "said"))
	check(t, err)
	defer said.Close()
	remove := c.command("set", "remove", "1")
	remove.Stdout, remove.Stderr = said, said
	check(t, remove.Start())
	defer func() { _ = remove.Process.Signal(syscall.SIGKILL) }()
	says := func(words ...string) {
		t.Helper()
		eventually(t, func() error {
			text, err := os.ReadFile(said.Name())
			return errors.Join(err, contains(string(text), words...))
		})
	}
	// Two servers have copied the set by now. That is a majority, and not enough.
	says("Waiting for set 1", fmt.Sprintf("changing, and node %d does not answer at %s.\n", down.ID, down.Peer))
	fails(t, c.command("set", "resume", "1"), "is being removed", "set cancel 1")

	for range 2 {
		check(t, contains(c.set("cancel", "1"), "no change under way"))
	}
	if says("was cancelled"); remove.Wait() == nil {
		t.Error("the removal that was cancelled exited with 0")
	}
	check(t, down.Start(deadline(t)))
	c.set("resume", "1")
	put(t, client, "a", 20)
	if set := c.healthy().Sets[1]; set.State != driftproof.SetActive || len(set.Nodes) != 3 || set.Nodes[0].ID != c.Sets[0][0].ID {
		t.Fatalf("after the cancelling, the set is %+v", set)
	}

	c.set("drain", "1")
	check(t, contains(c.set("remove", "1"), "Set 1 is removed"))
	fails(t, c.command("set", "cancel", "1"), "no replacement or removal to cancel")
	for _, n := range c.Sets[0] {
		n.Kill()
	}
	succeeds(t, c.command("verify"))
	if info := readAll(t, client, "a"); info.Next != 41 {
		t.Errorf("the stream ends before %d", info.Next)
	}
}

func TestAReplacementThatCannotEndCanBeCancelled(t *testing.T) {
	c, client := startOneSet(t)
	nodes, spare := c.Sets[0], c.spare()
	for _, n := range nodes {
		n.Kill()
	}
	_, err := client.Admin().ReplaceStorageNode(deadline(t), nodes[0].ID, driftproof.StorageNode{ID: spare.ID, PeerAddr: spare.Peer})
	check(t, err)
	c.says(driftproof.Down, "has no majority")
	check(t, client.Admin().CancelSetChange(deadline(t), 1))
	spare.Kill()
	for _, n := range nodes {
		check(t, n.Start(deadline(t)))
	}
	if set := c.healthy().Sets[1]; len(set.Nodes) != 3 || set.Nodes[0].ID != nodes[0].ID {
		t.Errorf("after the cancelling, the set is %+v", set)
	}
	readAll(t, client, "a")
}

func TestAReplacementCanBeCancelledUntilTheNewNodeHasCopiedOrTheOldOneFails(t *testing.T) {
	c, client := startOneSet(t)
	nodes, spare := c.Sets[0], c.spare()
	replaceAndStall := func() {
		faultsOf(t, spare).SetNetwork(fault.Network{Delay: 150 * time.Millisecond}) // so that it has copied nothing when it is killed
		_, err := client.Admin().ReplaceStorageNode(deadline(t), nodes[0].ID, driftproof.StorageNode{ID: spare.ID, PeerAddr: spare.Peer})
		check(t, err)
		spare.Kill()
		put(t, client, "a", 20)
		time.Sleep(time.Second) // the two nodes that stay are a majority of the new ones, and have long said so
	}
	replaceAndStall()
	check(t, contains(c.set("cancel", "1"), fmt.Sprintf("needs the nodes %d, %d, %d.", nodes[0].ID, nodes[1].ID, nodes[2].ID)))
	c.healthy()

	check(t, spare.Start(deadline(t)))
	replaceAndStall()
	nodes[0].Kill()
	eventually(t, func() error {
		if sets, err := client.Admin().Sets(deadline(t)); err != nil || len(sets[1].Nodes) != 3 {
			return fmt.Errorf("the sets are %+v: %w", sets, err)
		}
		return nil
	})
	check(t, contains(c.set("cancel", "1"), fmt.Sprintf("needs the nodes %d, %d, %d.", nodes[1].ID, nodes[2].ID, spare.ID)))
	if info := readAll(t, client, "a"); info.Next != 61 {
		t.Errorf("the stream ends before %d", info.Next)
	}
}

func TestAnEmptiedServerIsNotReadyUntilItHasItsEvents(t *testing.T) {
	c := startSets(t, local.Config{})
	put(t, c.client(), "a", 20000)
	emptied := c.Servers[c.healthy().Leader%3]
	hasRun := func(n *local.Node) bool {
		runs, _ := filepath.Glob(filepath.Join(n.Dir, "runs", "*.run"))
		return len(runs) > 0
	}
	eventually(t, func() error {
		if slices.ContainsFunc(c.Servers, func(n *local.Node) bool { return !hasRun(n) }) {
			return errors.New("no window is sealed yet")
		}
		return nil
	})
	emptied.Kill()
	check(t, os.RemoveAll(emptied.Dir))
	// A slow link leaves time between the log's arrival and that of the runs.
	faultsOf(t, emptied).SetNetwork(fault.Network{Delay: 60 * time.Millisecond})
	check(t, emptied.Start(deadline(t)))
	eventually(t, func() error {
		if code, text := c.http(emptied, "GET /readyz", ""); code != http.StatusOK {
			return errors.New(text)
		}
		return nil
	})
	if !hasRun(emptied) {
		t.Error("the server is ready, and has copied no run")
	}
}

func TestANodeThatLacksAConfirmedEventIsNeverCalledHealthy(t *testing.T) {
	c, client := startOneSet(t)
	slow := c.Sets[0][0]
	check(t, slow.Stop())
	control := faultsOf(t, slow)
	check(t, slow.Start(deadline(t)))
	c.healthy()
	control.SetSyncDelay(5 * time.Second)
	put(t, client, "a", 1)
	if status, err := client.Admin().Status(deadline(t)); err != nil || status.Health == driftproof.Healthy {
		t.Errorf("before %s has synced the event, the cluster is %s, with the error %v", slow.Name, status.Health, err)
	}
	c.says(driftproof.Degraded, "its disk has left a call unanswered")
	control.SetSyncDelay(0)
	c.healthy()
}

// faultsOf returns what injects faults into a node from its next start on.
func faultsOf(t *testing.T, n *local.Node) *fault.Control {
	file := filepath.Join(t.TempDir(), "faults")
	control, err := fault.CreateControl(file, fault.Options{})
	check(t, err)
	t.Cleanup(func() { _ = control.Close() })
	n.Env = append(slices.Clip(n.Env), fault.Env+"="+file)
	return control
}
