package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

type setCmd struct {
	List       setListCmd    `cmd:"" help:"List the storage sets and their nodes."`
	Add        setAddCmd     `cmd:"" help:"Add a set of 3 or 5 storage nodes. It takes an even share of new appends."`
	Replace    setReplaceCmd `cmd:"" help:"Put a new storage node in the place of another, and wait until it has the events."`
	Drain      setDrainCmd   `cmd:"" help:"Send a set's new appends to the other sets. It keeps its events."`
	Resume     setResumeCmd  `cmd:"" help:"Give a drained set a share of new appends again."`
	Remove     setRemoveCmd  `cmd:"" help:"Have the servers or another set copy a drained set's events, and wait until its nodes can go."`
	Cancel     setCancelCmd  `cmd:"" help:"End a replacement or a removal that is under way, so that the set keeps the nodes that it had. A replacement is over once the new node has copied the events, or the old one has failed."`
	AcceptLoss acceptLossCmd `cmd:"" help:"Give up events that are gone from every disk of their set, so that the set goes on."`
}

func (setCmd) Help() string {
	return `A set is 3 or 5 nodes that each hold a copy of some shards' events. Set 0 is the servers themselves. Start new nodes with 'driftproof storage' first. A node that lost its disk needs none of this: start it again, and it catches up. Each command can safely be run again.

Examples:

    driftproof set add 4=st1:7450 5=st2:7450 6=st3:7450
    driftproof set replace 5 7=st4:7450
    driftproof set drain 1
    driftproof set remove 1 --into 2`
}

// storageSpec is a storage node as the command line gives it: ID=PEER_ADDR.
type storageSpec driftproof.StorageNode

func (s *storageSpec) UnmarshalText(text []byte) error {
	id, addr, _ := strings.Cut(string(text), "=")
	s.PeerAddr = addr
	if s.ID, _ = strconv.ParseUint(id, 10, 64); s.ID == 0 || checkAddr(addr) != nil {
		return fmt.Errorf("%q is not a storage node as ID=PEER_ADDR, such as 4=st1:7450", text)
	}
	return nil
}

func (s storageSpec) String() string { return fmt.Sprintf("%d=%s", s.ID, s.PeerAddr) }

type setListCmd struct{ format }

func (c setListCmd) Run(a *app) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		sets, err := client.Admin().Sets(ctx)
		if err != nil {
			return err
		}
		return printSets(a.out, c.format, sets)
	})
}

type setAddCmd struct {
	anyZoneFlag
	Nodes []storageSpec `arg:"" help:"The running nodes, each as ID=PEER_ADDR."`
}

func (c setAddCmd) Run(a *app) error {
	var nodes []driftproof.StorageNode
	for _, n := range c.Nodes {
		nodes = append(nodes, driftproof.StorageNode(n))
	}
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		set, err := c.admin(client).AddSet(ctx, nodes...)
		if err == nil {
			a.out.printf("Added set %d.\n", set)
		}
		return err
	})
}

type setReplaceCmd struct {
	anyZoneFlag
	Old uint64      `arg:"" help:"The id of the storage node that goes. It may be dead."`
	New storageSpec `arg:"" help:"The new, running node, as ID=PEER_ADDR."`
}

const waitsForCopy = "It waits for as long as copying takes, and says what it is waiting for. If it is interrupted, the copying goes on: run it again to wait, or end it with 'driftproof set cancel'."

func (setReplaceCmd) Help() string { return waitsForCopy }

func (c setReplaceCmd) Run(a *app) error {
	var id int
	err := a.call(func(ctx context.Context, client *driftproof.Client) (err error) {
		id, err = c.admin(client).ReplaceStorageNode(ctx, c.Old, driftproof.StorageNode(c.New))
		return err
	})
	if err != nil {
		return err
	}
	freed := func([]driftproof.StorageSet) []uint64 { return []uint64{c.Old} }
	return a.awaitSet(id, freed, fmt.Sprintf("Storage node %d has the events of set %d, and node %d can be stopped.", c.New.ID, id, c.Old), func(set driftproof.StorageSet) (string, error) {
		switch added := nodeOf(set, c.New.ID); {
		case added == nil:
			return "", errCancelled
		case lacksCopy(*added) && set.State != driftproof.SetRemoving:
			return waitOf(set), nil
		}
		return "", nil
	})
}

var errCancelled = errors.New("the change was cancelled, or another took its place: see `driftproof set list` before you stop any node")

func nodeOf(set driftproof.StorageSet, id uint64) *driftproof.StorageNodeStatus {
	if i := slices.IndexFunc(set.Nodes, func(n driftproof.StorageNodeStatus) bool { return n.ID == id }); i >= 0 {
		return &set.Nodes[i]
	}
	return nil
}

func lacksCopy(n driftproof.StorageNodeStatus) bool {
	return n.Problem != "" && !missesArchive(n) || n.DiskFreeBytes == 0 // unless the leader has asked the node, it knows neither
}

func missesArchive(n driftproof.StorageNodeStatus) bool {
	return strings.HasSuffix(n.Problem, sets.OnlyArchive)
}

// waitOf says in words what is not yet well with a set.
func waitOf(set driftproof.StorageSet) string {
	var problems []string
	for _, n := range set.Nodes {
		if n.Problem != "" {
			problems = append(problems, fmt.Sprintf("node %d %s", n.ID, n.Problem))
		}
	}
	return cmp.Or(set.Problem, strings.Join(problems, "; "), "the leader has yet to hear from its nodes")
}

// tellWaitEvery is the least time between two lines on what a change is waiting for.
const tellWaitEvery = 2 * time.Second

// awaitSet waits until a leader's account of a set, and of those that its nodes hold, leaves nothing to wait for,
// and no set needs the nodes that it gives up. It then prints a line.
func (a *app) awaitSet(id int, freed freedNodes, line string, waits func(driftproof.StorageSet) (string, error)) error {
	return a.withClient(func(client *driftproof.Client) error {
		told, toldAt := "", a.clock.Now()
		for clock.Sleep(a.ctx, a.clock, 4*statusEvery) == nil {
			why, caveat := "no leader answers: see `driftproof status`", ""
			if s, err := client.Admin().Status(a.ctx); err == nil && s.Totals == driftproof.TotalsCurrent && id < len(s.Sets) {
				why = ""
				for _, set := range s.Sets {
					if why == "" && (set.ID == id || set.HeldBy == id) {
						if why, err = waits(set); err != nil {
							return err
						}
					}
				}
				why = cmp.Or(why, stillNeeded(s.Sets, id, freed(s.Sets)))
				if slices.ContainsFunc(s.Sets[id].Nodes, missesArchive) {
					caveat = " The archive has a problem, so delete no folder until `driftproof status` shows that it has lost nothing."
				}
			}
			if now := a.clock.Now(); why == "" {
				a.out.printf("%s%s\n", line, caveat)
				return nil
			} else if why != told && now.Sub(toldAt) >= tellWaitEvery {
				told, toldAt = why, now
				a.out.printf("Waiting for set %d: %s.\n", id, why)
			}
		}
		return fmt.Errorf("%w while set %d was still being copied; keep its nodes running, and run the command again, or `driftproof set cancel %[2]d`", errInterrupted, id)
	})
}

type setID struct {
	Set int `arg:"" help:"The set's number."`
}

func (s setID) act(a *app, action func(driftproof.Admin, context.Context, int) error, done string) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		err := action(client.Admin(), ctx, s.Set)
		if err == nil {
			a.out.printf("Set %d %s.\n", s.Set, done)
		}
		return err
	})
}

type setDrainCmd struct{ setID }

func (c setDrainCmd) Run(a *app) error {
	return c.act(a, driftproof.Admin.DrainSet, "takes no new appends. It still holds its events, so keep its nodes running")
}

type setResumeCmd struct{ setID }

func (c setResumeCmd) Run(a *app) error {
	return c.act(a, driftproof.Admin.ResumeSet, "takes a share of new appends")
}

type setRemoveCmd struct {
	setID
	Into int `placeholder:"SET" help:"The set whose nodes take the events. The default is 0, the servers."`
}

func (setRemoveCmd) Help() string { return waitsForCopy }

func (c setRemoveCmd) Run(a *app) error {
	var freed freedNodes
	if err := a.call(func(ctx context.Context, client *driftproof.Client) error {
		before, err := client.Admin().Sets(ctx)
		if err != nil {
			return err
		}
		if err := client.Admin().RemoveSetInto(ctx, c.Set, c.Into); err != nil {
			return err
		}
		freed = freedByRemoval(before, c.Set)
		if c.Set < len(before) && before[c.Set].State == driftproof.SetRemoved {
			a.out.printf("Set %d has already been copied to %s.\n", c.Set, holderName(before[c.Set].HeldBy))
		} else {
			a.out.printf("Set %d is being copied to %s.\n", c.Set, holderName(c.Into))
		}
		return nil
	}); err != nil {
		return err
	}
	if err := a.out.Flush(); err != nil {
		return err
	}
	return a.awaitSet(c.Set, freed, fmt.Sprintf("Set %d is removed. Stop its storage nodes, and delete their data folders.", c.Set),
		func(set driftproof.StorageSet) (string, error) {
			switch {
			case set.State == driftproof.SetRemoved && !slices.ContainsFunc(set.Nodes, lacksCopy):
				return "", nil
			case set.State == driftproof.SetRemoved || set.State == driftproof.SetRemoving:
				return waitOf(set), nil
			}
			return "", errCancelled
		})
}

func holderName(set int) string {
	if set == 0 {
		return "the servers"
	}
	return fmt.Sprint("the nodes of set ", set)
}

type setCancelCmd struct{ setID }

// Run names the nodes, since the change may have ended first, and then the new node is among them.
func (c setCancelCmd) Run(a *app) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		if err := client.Admin().CancelSetChange(ctx, c.Set); err != nil {
			return err
		}
		s, err := client.Admin().Status(ctx)
		if err != nil || s.Totals != driftproof.TotalsCurrent || c.Set >= len(s.Sets) {
			a.out.printf("Set %d has no change under way. Before you stop any node, see in `driftproof set list` which it needs.\n", c.Set)
			return nil //nolint:nilerr // the cancel is done
		}
		a.out.printf("%s", describeNeeds(s.Sets, c.Set))
		return nil
	})
}

type setView struct {
	ID      int                 `json:"id"`
	State   driftproof.SetState `json:"state"`
	HeldBy  int                 `json:"held_by"`
	Slots   int                 `json:"slots"`
	Problem string              `json:"problem,omitempty"`
	Nodes   []storageNodeView   `json:"nodes"`

	NeededZones []string `json:"needed_zones,omitempty"`
}

type storageNodeView struct {
	ID            uint64 `json:"id"`
	PeerAddr      string `json:"peer_addr"`
	Role          string `json:"role"`
	Problem       string `json:"problem,omitempty"`
	DiskFreeBytes uint64 `json:"disk_free_bytes"`
	SealedBytes   uint64 `json:"sealed_bytes"`
	SealedEvents  uint64 `json:"sealed_events"`
	Zone          string `json:"zone,omitempty"`
}

func viewSet(s driftproof.StorageSet) setView {
	v := setView{ID: s.ID, State: s.State, HeldBy: s.HeldBy, Slots: s.Slots, Problem: s.Problem, Nodes: []storageNodeView{}, NeededZones: s.NeededZones}
	for _, n := range s.Nodes {
		v.Nodes = append(v.Nodes, storageNodeView{n.ID, n.PeerAddr, n.Role, n.Problem, n.DiskFreeBytes, n.SealedBytes, n.SealedEvents, n.Zone})
	}
	return v
}

// printSets prints a row for each node, or in JSON a line for each set.
func printSets(out *output, f format, sets []driftproof.StorageSet) error {
	rows := [][]any{{"SET", "STATE", "SLOTS", "NODE", "ROLE", "PEER", "SEALED", "DISK_FREE", "PROBLEM"}}
	for _, s := range sets {
		if f.JSON {
			if err := out.json(viewSet(s)); err != nil {
				return err
			}
		}
		for _, n := range s.Nodes {
			rows = append(rows, []any{s.ID, s.State, s.Slots, n.ID, n.Role, n.PeerAddr, orDash(byteSize(n.SealedBytes)), orDash(byteSize(n.DiskFreeBytes)), orDash(n.Problem)})
		}
	}
	if !f.JSON {
		out.table(rows)
	}
	return nil
}
