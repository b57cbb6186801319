package consensus

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// A server that has started without its witness may have gone back together with most others, even once it is sure. Its
// vote then says nothing about the commits that it has lost. So it marks its votes until the log has been checked against what
// other nodes have seen, and a leader that has needed such a vote makes that check, whatever its own disk has been through.
// Such a leader also marks the read indexes that it gives out. A folder that was only founded is no exception, since it may be an image.

// unwitnessedName is an empty file beside the witness. It outlasts a restart, by which time the server may have a new witness.
const unwitnessedName = "unwitnessed"

type unwitnessed struct {
	self bool
	// sound has the servers whose votes in the term soundIn had no mark, and elected says whether they are a majority.
	sound   map[uint64]bool
	soundIn uint64
	elected bool
	// doubtedIn is the latest term whose leader has put the mark on a read index.
	doubtedIn uint64
}

// noteVote takes a vote for this server, also one that comes after the election is won.
func (u *unwitnessed) noteVote(c *Core, voter uint64, marked bool) {
	if u.soundIn != c.state.Term {
		u.sound, u.soundIn, u.elected = map[uint64]bool{c.id: !u.self}, c.state.Term, false
	}
	u.sound[voter] = !marked
	u.elected = u.elected || majority(c.members.GetMembers(), func(id uint64) bool { return u.sound[id] })
}

func (u *unwitnessed) restsOnMarks(c *Core) bool { return c.leading() && !u.elected }

func (w *witness) noteUnwitnessed() error { return touch(w.fs, unwitnessedName) }

// foundingWitness is an empty file in memory, which stands for the witness of a new folder. The first start takes it away.
func foundingWitness(founding uint64) string { return fmt.Sprintf("driftproof-founded-%x", founding) }

func touch(folder disk.FS, name string) error {
	file, err := openOrCreate(folder, name)
	if err != nil {
		return err
	}
	return file.Close()
}

// Unwitnessed reports whether a server has started without its witness since the last call of Node.Proven.
func Unwitnessed(witness disk.FS) bool { return mayExist(witness, unwitnessedName) }

func mayExist(folder disk.FS, name string) bool {
	_, err := disk.ReadFile(folder, name)
	return !errors.Is(err, fs.ErrNotExist)
}

// Proven says that the log has been checked against what other nodes have seen.
func (n *Node) Proven() {
	n.run(func(clock.Instant) {
		if u := &n.core.unwitnessed; u.self {
			_ = n.config.Witness.Remove(unwitnessedName) // or else the next start asks for longer than it must
		}
		n.core.unwitnessed.self = false
	})
}
