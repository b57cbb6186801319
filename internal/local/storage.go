package local

import (
	"fmt"
	"path/filepath"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/server"
)

// FirstStorageID is above the id of any server that a local cluster can have.
const FirstStorageID = 101

// AddStorage makes a storage node that is in no set, with an empty folder. It is not started, and the
// cluster's folder does not remember it.
func (c *Cluster) AddStorage() (*Node, error) { return c.grow(storageKind) }

func (c *Cluster) addStorage(n *Node) {
	n.ID = uint64(FirstStorageID + len(c.Storage))
	n.Name = fmt.Sprintf("storage-%d", n.ID)
	n.Dir = filepath.Join(c.config.Dir, n.Name)
	c.Storage = append(c.Storage, n)
}

// restoreSets gives the backup's sets, if there is one, to the storage nodes.
func (c *Cluster) restoreSets() error {
	b := c.config.Backup
	if b == nil {
		return nil
	}
	sets := make([][]*pb.SetMember, len(c.Sets))
	for i, set := range c.Sets {
		for _, n := range set {
			sets[i] = append(sets[i], &pb.SetMember{Id: n.ID, PeerAddr: n.Peer})
		}
	}
	if err := b.Place(sets); err != nil {
		return err
	}
	for _, n := range c.Storage {
		if err := server.FoundStorage(n.Dir, server.Founding{Cluster: c.ID, ID: n.ID, Backup: b}); err != nil {
			return err
		}
	}
	return nil
}
