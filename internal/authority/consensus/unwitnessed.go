package consensus

import (
	"errors"
	"io/fs"

	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// A server that has started without its witness may have gone back together with most others, even once it is sure. Its
// vote then says nothing about the commits that it has lost. So it marks its votes until the log has been checked against what
// other nodes have seen, and a leader that has needed such a vote makes that check, whatever its own disk has been through.

// unwitnessedName is an empty file beside the witness. It outlasts a restart, by which time the server may have a new witness.
const unwitnessedName = "unwitnessed"

type unwitnessed struct {
	self bool
	// founded says that the server began on a folder that had only been founded. That is in doubt only if the cluster turns out to have run.
	founded bool
	note    func() error
	// sound has the servers whose votes in the term soundIn had no mark, and elected says whether they are a majority.
	sound   map[uint64]bool
	soundIn uint64
	elected bool
}

// noteRecovery follows a recovery with no leader.
func (u *unwitnessed) noteRecovery(c *Core) {
	if u.founded && c.log.last().term > foundingTerm {
		u.self = true
		if err := u.note(); err != nil {
			c.fail(err)
		}
	}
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

func (w *witness) noteUnwitnessed() error {
	file, err := openOrCreate(w.fs, unwitnessedName)
	if err != nil {
		return err
	}
	return file.Close()
}

// Unwitnessed reports whether a server has started without its witness since the last call of Node.Proven.
func Unwitnessed(witness disk.FS) bool {
	_, err := disk.ReadFile(witness, unwitnessedName)
	return !errors.Is(err, fs.ErrNotExist)
}

// Proven says that the log has been checked against what other nodes have seen.
func (n *Node) Proven() {
	n.run(func(clock.Instant) {
		if u := &n.core.unwitnessed; u.self {
			_ = n.config.Witness.Remove(unwitnessedName) // or else the next start asks for longer than it must
		}
		n.core.unwitnessed.self, n.core.unwitnessed.founded = false, false
	})
}
