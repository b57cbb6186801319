package consensus

import (
	"io"
	"log/slog"
	"time"

	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/net/blob"
	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// Entry is a committed log entry. Data is never reused or changed, and is nil in the entries that
// consensus writes for itself.
type Entry struct {
	Index, Term uint64
	Data        []byte
}

// View is what a server believes about its cluster.
type View struct {
	Term uint64
	// Leader is 0 if none is known.
	Leader uint64
	// Leading says that this server is the leader of Term.
	Leading bool
	// Sure says that this server trusts its own disk, and so votes and counts toward commits.
	Sure bool
	// Behind says that the server cannot answer with what the cluster has committed. Its disk is too slow or too
	// full to take the entries, or it has not shown that it applies this leader's commits within about a second, or
	// as the leader it has yet to apply those of earlier ones. Readers should go elsewhere, and stopping another
	// server now could make appends wait for this one.
	Behind bool
	// Lagging says that the server has lately taken long to apply what was committed, or is Slow. It decides
	// nothing but where doors prefer to send reads.
	Lagging bool
	// Slow says that most other voters find this server much slower than its peers.
	Slow bool
	// SlowItself says that it is Slow because of its own disk or CPU, and not because of its network.
	SlowItself bool
	// Members is sorted by id, and must not be changed.
	Members []*pb.Member
	// MembersIndex is the committed entry that set Members, or 0 while they are only the seeds.
	MembersIndex uint64
	// Latest are the latest members that the server has heard of, whose majority could have a leader. They differ from Members
	// if its log is empty or old.
	Latest []*pb.Member
	// ServesFrom is the entry that begins the latest recovery's epoch, or 0. An earlier state may have what that ends.
	ServesFrom uint64
	// Left says that the other servers have left this one's history, so that nothing in it can be relied on.
	Left bool
	// Unreadable names the damage that keeps the server from applying its log, and what ends it. It is empty if there is none.
	Unreadable string
	// Unwitnessed says that this server leads, and that without the votes of servers which may have gone back it would not.
	// A late vote can end that.
	Unwitnessed bool
	// DoubtedIn is the latest term in which such a leader has given this server a read index, or 0.
	DoubtedIn uint64
}

// Serving reports whether the server should be sent queries.
func (v View) Serving() bool { return v.Sure && v.Leader != 0 && !v.Behind }

// Status is a View with what an operator wants to know besides.
type Status struct {
	View
	// Role is leader, follower, candidate, learner or unsure.
	Role                  string
	Last, Commit, Applied uint64
	// SavedCommit is the commit index on the disk, which a restart replays the log to.
	SavedCommit uint64
	// StuckFor is how long the log's present write has taken, once that is unusually long.
	StuckFor time.Duration
	// StuckOnRecord says that it waits for the record, and Problem why.
	StuckOnRecord bool
	// Problem says what is wrong or what the server waits for. It is empty if all is well.
	Problem string
	// Match holds, on the leader, the last index that each member is known to have synced.
	Match map[uint64]uint64
}

// Proposer is the half of the application that runs inside the consensus loop.
type Proposer interface {
	// Propose is called inside the consensus loop, only while leading and able to take proposals:
	// after Wake, after apply progress and on each tick, but only when a round may begin.
	// What it returns enters the log at once, in order, in this term. It must not block or call the Node. No entry may be empty.
	// outran is the total by which this server's clock has run ahead of a majority's while it led. That time must not count.
	Propose(term uint64, now clock.Instant, outran time.Duration) [][]byte
	// Changed is called inside the loop whenever the View changes. It must not block or call the Node.
	Changed(View)
	// NeededAfter returns an index after which the log must keep every entry, even if a snapshot covers it.
	// It is called inside the loop too.
	NeededAfter() uint64
	// BeginEpoch returns the EpochEntries entries with which a new leader begins the last epoch of a history. It is called inside the loop too.
	BeginEpoch(*pb.History) [][]byte
}

// Applier is the half of the application that takes what is committed.
type Applier interface {
	// Apply is called on the apply goroutine for every index, in order. It may block. The slice is
	// valid only during the call.
	Apply([]Entry)
	// Restore replaces the state by a snapshot. It is called on the apply goroutine, or by Start.
	Restore(index uint64, state io.Reader) error
	// Settled says how far the log is both committed and synced here. A leader applies past that, since
	// a majority may have synced before it. It is called on the apply goroutine, before and between the others.
	Settled(index uint64)
	// Epochs returns those of the state. halt is empty unless the last is known to lack a commit. It is called on the apply goroutine, after the others.
	Epochs() (chain epoch.Chain, halt string)
}

// App is the replicated application.
type App interface {
	Proposer
	Applier
}

// Config describes one server.
type Config struct {
	ID uint64
	// Seeds are the members to talk to until the log says who the members are.
	Seeds []*pb.Member
	// FS holds the log and the snapshots. If it is empty, the server waits to be caught up.
	FS disk.FS
	// Witness is a folder in memory that outlives the process but not the machine.
	Witness disk.FS
	// Record is a lasting folder on another disk than FS, or nil for none. See record.go.
	Record disk.FS
	// RecordEnds says that Record begins empty at each start, so that only the witness can speak for the disk.
	RecordEnds bool
	// Foundings is the folder in memory that Found was given. The default is Witness.
	Foundings disk.FS
	Net       *transport.Network
	// Blobs copies snapshots.
	Blobs  *blob.Exchange
	Clock  clock.Clock
	Logger *slog.Logger
	App    App
	// WantSnapshot, if set, asks for a call of SaveSnapshot soon, since a peer needs a newer one. It must not block.
	WantSnapshot func()
	Limits       Limits
}

// Limits bound the log. The zero value suits a server.
type Limits struct {
	// TailBytes bounds the synced entries that stay in memory (default 128 MiB).
	TailBytes uint64
	// KeepBytes is how much log is kept behind the snapshot for a member that is away (default
	// 1 GiB). A sixteenth of it is always kept, and four times as much for a member that is catching up.
	KeepBytes uint64
	// SegmentBytes is the size of the log's files (default 64 MiB).
	SegmentBytes int64
	// ApplyBytes is how much log is applied in one step (default 4 MiB).
	ApplyBytes uint64
	// RoundGap is the longest that a round waits for the last one's commit (default 850 µs).
	RoundGap time.Duration
	// LoneFounderWait is how long a cluster's only founder listens for others before it first leads (default none).
	LoneFounderWait time.Duration
}
