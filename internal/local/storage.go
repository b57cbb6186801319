package local

import (
	"fmt"
	"path/filepath"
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
