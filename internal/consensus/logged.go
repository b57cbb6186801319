package consensus

import (
	"errors"

	"github.com/driftproof/driftproof/internal/wal"
)

// Logged reads the data of an entry from this server's disk. It reports false if the entry has been compacted away.
// Applying may run ahead of the disk, which then gives an error, or the entry that is about to be replaced.
func (n *Node) Logged(index uint64) (data []byte, kept bool, _ error) {
	entries, err := n.disk.log.Entries(index, index+1, 0)
	if errors.Is(err, wal.ErrCompacted) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	return entries[0].Data, true, nil
}
