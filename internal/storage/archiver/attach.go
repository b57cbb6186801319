package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A share's clients may cache a listing for a minute. So a claim that too few have found stays this long for the next try.
const claimPatience = 2 * time.Minute

// Finder is a storage node as the leader asks it.
type Finder interface {
	// FindClaim fails unless the node finds a place's claim, beside any objects that it has archived before. With no address
	// it looks at its own setting. It returns the address at which it has looked.
	FindClaim(context.Context, *pb.ArchivePlace) (address string, _ error)
}

// FindClaim implements Finder for a node with these archivers.
func (p *Places) FindClaim(ctx context.Context, at *pb.ArchivePlace, archivers []*Archiver) (address string, _ error) {
	if address = cmp.Or(at.GetAddress(), p.cfg.Setting); address == "" {
		return "", errors.New("it was started without --archive")
	}
	there, err := p.open(&pb.ArchivePlace{Address: address, Folder: at.GetFolder(), Claim: at.GetClaim()})
	if err != nil {
		return "", err
	}
	names, err := there.List(ctx)
	if err != nil {
		return "", err
	} else if there.checkOpen(names) != nil {
		return "", fmt.Errorf("it does not find it at %q", address)
	}
	for _, ar := range archivers {
		if p.Known() == nil && err == nil {
			if err = ar.allowIfCurrent(); err == nil { // or else it may not know all that is committed
				err = ar.checkEarlierObjects(names, there.IsFolder())
			}
		}
	}
	return address, err
}

// Claimer writes claims for the leader. Its methods must not be called concurrently.
type Claimer struct {
	Places *Places

	// pending has been written, and has not been given to the caller.
	pending    place
	since      clock.Instant
	madeFolder bool
}

// Offer is a place to claim.
type Offer struct {
	Address string
	Folder  uint32
	// BySetting has each node look at its own setting. Otherwise an operator has named the address for all.
	BySetting bool
	// MayMakeFolder is false if the cluster's folder must be there already, or be on a network file system.
	MayMakeFolder bool
	Nodes         map[uint64]Finder
	// Enough says whether these nodes will do.
	Enough func(found []uint64) bool
}

// Claim writes a new claim, and returns its place once enough nodes have found it. Since it is new, no copy of the place has it.
// So the address at which any node has found it is an alias. The caller commits the place.
func (c *Claimer) Claim(ctx context.Context, o Offer) (*pb.ArchivePlace, error) {
	if err := c.write(ctx, o); err != nil {
		c.Withdraw(ctx)
		return nil, err
	}
	asked := &pb.ArchivePlace{Folder: o.Folder, Claim: c.pending.GetClaim()}
	if !o.BySetting {
		asked.Address = o.Address
	}
	found, reasons := c.askAll(ctx, o, asked)
	if !o.Enough(slices.Collect(maps.Keys(found))) {
		if !c.pending.IsRemote() {
			c.Withdraw(ctx)
		}
		return nil, fmt.Errorf("too few other nodes find what this one puts in the archive, so check that all have the same archive, and have it mounted (%s)",
			strings.Join(reasons, "; "))
	}
	claimed := c.pending.ArchivePlace
	c.pending = place{}
	claimed.Aliases = slices.DeleteFunc(slices.Collect(maps.Values(found)), func(a string) bool { return a == o.Address })
	return claimed, nil
}

// stragglersWait is how long the other nodes are waited for once enough have answered, so that their aliases are known from the start.
const stragglersWait = time.Second

func (c *Claimer) askAll(ctx context.Context, o Offer, at *pb.ArchivePlace) (found map[uint64]string, reasons []string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		node    uint64
		address string
		err     error
	}
	answers := make(chan answer, len(o.Nodes))
	for id, node := range o.Nodes {
		go func() {
			address, err := node.FindClaim(ctx, at)
			answers <- answer{id, address, err}
		}()
	}
	found = map[uint64]string{}
	var last clock.Timer
	for range o.Nodes {
		if a := <-answers; a.err != nil {
			reasons = append(reasons, fmt.Sprintf("node %d: %v", a.node, a.err))
		} else if found[a.node] = a.address; last == nil && o.Enough(slices.Collect(maps.Keys(found))) {
			last = c.Places.cfg.Clock.AfterFunc(stragglersWait, cancel)
			defer last.Stop()
		}
	}
	slices.Sort(reasons)
	return found, reasons
}

// write sees to it that a claim is pending at a place.
func (c *Claimer) write(ctx context.Context, o Offer) (err error) {
	now := c.Places.cfg.Clock.Now()
	if p := c.pending; p.GetAddress() == o.Address && p.GetFolder() == o.Folder && now.Sub(c.since) < claimPatience && p.findOpen(ctx) == nil {
		return nil
	}
	c.Withdraw(ctx)
	there, err := c.Places.open(&pb.ArchivePlace{Address: o.Address, Folder: o.Folder, Claim: newClaim()})
	if err != nil {
		return err
	}
	if c.madeFolder = there.CheckPresent() != nil; !o.MayMakeFolder {
		if err := there.MakeFolderOnShare(); err != nil {
			return err
		}
	}
	c.pending, c.since = there, now
	for _, name := range []string{claimName(there.ArchivePlace), openName(there.ArchivePlace)} {
		if err := there.PutMark(ctx, name, o.MayMakeFolder); err != nil {
			return err
		}
	}
	names, err := there.listWith(ctx, c.Places.cfg.Clock, openName(there.ArchivePlace))
	if err != nil {
		return err
	} else if there.checkOpen(names) != nil {
		return errNotListed(claimName(there.ArchivePlace))
	} else if o.BySetting { // it may have runs of an earlier release, and the status says if it takes no more
		return nil
	}
	return there.CheckRevocable(ctx, openName(there.ArchivePlace), there.checkListed(ctx, c.Places.cfg.Clock, there.checkOpen))
}

// Withdraw deletes the claim that is pending, if any. Under a mount point, the cluster's folder would pass for one that an operator has made.
func (c *Claimer) Withdraw(ctx context.Context) {
	if c.pending.Archive != nil {
		if c.pending.deleteClaim(ctx); c.madeFolder {
			c.pending.RemoveFolder()
		}
		c.pending = place{}
	}
}

// Aliases returns the archive with those of some nodes' settings that lead to it, or nil if none does. A setting at which the
// archive's claim is found may lead to a copy, so it must show a new one too.
func (c *Claimer) Aliases(ctx context.Context, current *pb.ArchivePlace, nodes map[uint64]Finder) *pb.ArchivePlace {
	o := Offer{Folder: current.GetFolder(), BySetting: true, Nodes: nodes, Enough: func(found []uint64) bool { return len(found) > 0 }}
	if found, _ := c.askAll(ctx, o, &pb.ArchivePlace{Folder: current.GetFolder(), Claim: current.GetClaim()}); len(found) == 0 {
		return nil
	}
	there, err := c.Places.open(current)
	if err != nil || there.findOpen(ctx) != nil {
		return nil
	} else if o.Address = current.GetAddress(); sets.LeadsTo(c.Places.cfg.Setting, current) {
		o.Address = c.Places.cfg.Setting
	}
	proof, err := c.Claim(ctx, o)
	if err != nil {
		return nil
	}
	place{proof, there.Archive}.deleteClaim(ctx)
	return &pb.ArchivePlace{Address: current.GetAddress(), Folder: current.GetFolder(), Claim: current.GetClaim(), Aliases: proof.GetAliases()}
}
