//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/driftproof/driftproof"
)

const setSize = 3

type storageSet struct {
	number int
	nodes  []*process
}

var setFaults = append([]fault{
	{"no-servers", func(t *track, v []*process) { t.cut(v, t.machines, true, true) }},
	{"no-gateways", func(t *track, v []*process) { t.cut(v, t.gateways, true, true) }},
	{"set-down", (*track).setDown},
	{"drain", (*track).drain},
	{"replace-store", (*track).replaceStore},
	{"replace-set", (*track).replaceSet},
	{"cancel-replace", (*track).cancelReplace},
}, copyFaults...)

func (c *cluster) planStores(sets int) (err error) {
	for i := 1; sets > 0 && i <= (sets+1)*setSize; i++ {
		p := c.newProcess(fmt.Sprint("storage-", i))
		p.host = loopback(100 + i)
		err = errors.Join(err, c.net.proxy(p.name, p.host+":27450", p.host+":27451"))
		c.stores = append(c.stores, p)
	}
	return err
}

// setNodes are the storage nodes that belong to a set.
func (c *cluster) setNodes() (nodes []*process) {
	for _, set := range c.sets {
		nodes = append(nodes, set.nodes...)
	}
	return nodes
}

// enrollStores starts new storage nodes on spare machines, with empty disks.
func (t *track) enrollStores(count int) []*process {
	t.setupMu.Lock()
	defer t.setupMu.Unlock()
	fresh := without(t.stores, t.setNodes())[:count]
	_, err := t.driftproof("enroll", t.path("setup"), "--storage", doors(fresh))
	must(err)
	for _, p := range fresh {
		t.lastID++
		t.installStore(p, t.lastID)
		t.note("enroll %s with the id %d", p.name, p.id)
		t.emptyDisk(p)()
	}
	start(fresh...)
	return fresh
}

// installStore makes a machine the storage node with this id.
func (c *cluster) installStore(p *process, id int) {
	p.id, p.config = id, c.path("setup", fmt.Sprint("storage-", id), "driftproof.toml")
	p.argv = append([]string{c.binary, "storage", "--config", p.config, "--peer-listen", p.host + ":27451", "--dir", c.path("data", p.name)}, c.nodeFlags...)
}

func doors(nodes []*process) string {
	var all []string
	for _, p := range nodes {
		all = append(all, p.door())
	}
	return strings.Join(all, ",")
}

func storeArgument(p *process) string { return fmt.Sprintf("%d=%s:27450", p.id, p.host) }

// changeSets repeats a `set` command until it has worked.
func (t *track) changeSets(args ...string) {
	tries := 0
	err := retry(func() error {
		tries++
		_, err := t.driftproof(slices.Concat([]string{"set"}, args, []string{"--no-discovery"})...)
		return err
	})
	t.note("set %v took %d tries", args, tries)
	t.rec.probe("sets", err == nil, "%v", err)
}

// addSets adds sets until there are this many.
func (t *track) addSets(count int) {
	for len(t.sets) < count {
		t.addSet(t.enrollStores(setSize))
	}
}

func (t *track) addSet(nodes []*process) {
	args := []string{"add"}
	for _, p := range nodes {
		args = append(args, storeArgument(p))
	}
	t.changeSets(args...)
	t.lastSet++
	t.sets = append(t.sets, &storageSet{t.lastSet, nodes})
}

// drain sends the new appends of the set, or of the servers, elsewhere for a while.
func (t *track) drain([]*process) {
	number := fmt.Sprint(t.set.number * t.rng.IntN(2))
	t.meanwhile(t.set.nodes, func() { t.changeSets("drain", number) })
	t.meanwhile(t.set.nodes, func() { t.changeSets("resume", number) })
}

// setDown leaves a set with only the one node. Half of the time it is then drained, and all shards must take appends.
func (t *track) setDown(survivor []*process) {
	down, number := without(t.set.nodes, survivor), fmt.Sprint(t.set.number)
	stop(syscall.SIGKILL, down...)
	t.linger()
	if t.rng.IntN(2) == 0 {
		t.changeSets("drain", number)
		defer t.changeSets("resume", number)
		err := t.appendEverywhere()
		t.rec.probe("sets", err == nil, "with set %s stopped and drained: %v", number, err)
	}
	start(down...)
}

// appendEverywhere appends to enough new shards that some are likely to fall into each set.
func (c *cluster) appendEverywhere() error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	client, err := dial(ctx, c.operator())
	if err != nil {
		return err
	}
	defer client.Close()
	for range 16 {
		err := c.rec.throughVouches("sets", func() error {
			l, err := client.Acquire(ctx, "spread-"+c.rec.newID())
			if err != nil {
				return err
			}
			return errors.Join(l.Send(ctx, nil, []byte("x")), l.Release(ctx))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// replaceStore puts a new node in the place of a live or dead one.
func (t *track) replaceStore(victims []*process) {
	old, fresh := victims[0], t.enrollStores(1)[0]
	alive := append(slices.Clone(t.set.nodes), fresh)
	if t.rng.IntN(3) == 0 {
		t.note("lose %s for good", old.name)
		old.stop(syscall.SIGKILL)
		alive = without(alive, victims)
	}
	t.meanwhile(alive, func() { t.changeSets("replace", fmt.Sprint(old.id), storeArgument(fresh)) })
	t.set.nodes[slices.Index(t.set.nodes, old)] = fresh
	t.retire(victims)
}

// cancelReplace cancels during another fault, which may end the change first.
func (t *track) cancelReplace(victims []*process) {
	t.replaceAndCancel(victims[0], func(cancel func()) { t.meanwhile(t.set.nodes, cancel) })
}

// cancelCalmly cancels while no node fails, so the old node must stay.
func (t *track) cancelCalmly() {
	t.set = t.sets[0]
	old := t.set.nodes[0]
	t.replaceAndCancel(old, func(cancel func()) { cancel() })
	t.rec.probe("cancel", t.set.nodes[0] == old, "set %d lost %s by a cancel, though it was well and had not been copied", t.set.number, old.name)
}

// replaceAndCancel begins to replace a node by one that is then paused, and gives the change up. Whichever of the
// two the set does not list afterward is destroyed.
func (t *track) replaceAndCancel(old *process, during func(cancel func())) {
	fresh := t.enrollStores(1)[0]
	heal := t.net.slow(names(fresh), 150*time.Millisecond) // or it would have copied a small set before it is paused
	t.asOperator("sets", func(ctx context.Context, client *driftproof.Client) error {
		return retry(func() error {
			_, err := client.Admin().ReplaceStorageNode(ctx, uint64(old.id), driftproof.StorageNode{ID: uint64(fresh.id), PeerAddr: fresh.host + ":27450"})
			return err
		})
	})
	resume := freeze([]*process{fresh})
	heal()
	during(func() { t.changeSets("cancel", fmt.Sprint(t.set.number)) })
	resume()
	t.saysHealthy()
	var listed []int
	for _, node := range t.describeSet(t.set.number).Nodes {
		listed = append(listed, int(node.ID))
	}
	loser := fresh
	if slices.Contains(listed, fresh.id) {
		t.set.nodes[slices.Index(t.set.nodes, old)], loser = fresh, old
	}
	t.note("the cancel left out %s", loser.name)
	slices.Sort(listed)
	t.rec.probe("sets", slices.Equal(listed, slices.Sorted(slices.Values(ids(t.set.nodes)))), "after a cancel, set %d has the nodes %v", t.set.number, listed)
	t.retire([]*process{loser})
}

func (c *cluster) describeSet(number int) (found driftproof.StorageSet) {
	c.asOperator("sets", func(ctx context.Context, client *driftproof.Client) error {
		sets, err := client.Admin().Sets(ctx)
		for _, set := range sets {
			if set.ID == number {
				found = set
			}
		}
		return err
	})
	return found
}

// replaceSet adds a set, and then drains an older one and removes it, into the servers or the new set. Half of the
// time a first removal is cancelled.
func (t *track) replaceSet([]*process) {
	old, fresh := t.set, t.enrollStores(setSize)
	t.meanwhile(fresh, func() { t.addSet(fresh) })
	into, cancelFirst := t.lastSet*t.rng.IntN(2), t.rng.IntN(2) == 0
	t.meanwhile(slices.Concat(old.nodes, fresh), func() {
		t.changeSets("drain", fmt.Sprint(old.number))
		if cancelFirst {
			t.asOperator("sets", func(ctx context.Context, client *driftproof.Client) error {
				return retry(func() error { return client.Admin().RemoveSetInto(ctx, old.number, into) })
			})
			t.changeSets("cancel", fmt.Sprint(old.number))
		}
		t.changeSets("remove", fmt.Sprint(old.number), fmt.Sprint("--into=", into))
	})
	t.sets = slices.DeleteFunc(t.sets, func(set *storageSet) bool { return set == old })
	t.retire(old.nodes)
}

// retire destroys nodes that a command has said can go, mostly at once.
func (t *track) retire(nodes []*process) {
	time.Sleep(time.Duration(t.rng.IntN(3)/2) * time.Second)
	stop(syscall.SIGKILL, nodes...)
	for _, p := range nodes {
		t.emptyDisk(p)()
	}
	t.spoiled.Store(true)
}
