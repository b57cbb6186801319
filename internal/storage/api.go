// Package storage is a storage node. It keeps the events of the sets that list it, and knows shard ids, not names.
//
// Doors send it bundles, which it syncs to a bundle log unopened. A server sends it each set's ledger, whose
// verdicts say which appends counted. At each cut one node of the set sorts the window into an immutable run,
// others check that run, and the rest copy it. A node decides nothing about which events exist: the ledger says what it
// must have.
package storage

import (
	"context"
	"io"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/recovery"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// Host is a storage node as a server sees it, in the same process or over the network.
type Host interface {
	// UpdateLedger takes over an update, and never blocks. After false, start again with the state, from its sealed index.
	// A node hosts a set from the first state that lists it. It keeps the files of a set that drops it, since that state may be old.
	UpdateLedger(*pb.LedgerUpdate) bool
	Report(context.Context) (*pb.NodeReport, error)
	Set(wire.SetID) History
	archiver.Finder
	// Callers returns the nodes that have lately called in to this server. A remote node has none.
	Callers() []*pb.SetMember
	// Recover brings the node's folder of a set into the epoch of a recovery. Only a leader calls it.
	Recover(context.Context, recovery.Order) error
	Salvager
}

// At is how far a node must have come before it answers: a set's latest verdict as the asker's state has it,
// or its sealed index if no verdict follows that.
type At struct{ Index, Digest uint64 }

// Event is one stored event. Its Data is valid only during the call that yields it.
type Event = run.Event

// History is one set's events on one node. An error with CODE_UNAVAILABLE says that another node may do better.
type History interface {
	// Await waits, as every call does, until the node has come far enough. Call it before taking a reader's turn.
	// For a remote node it does nothing, since each call there gives up its turn anyway.
	Await(ctx context.Context, at At) error
	// Read yields a stream's events from `from` up to, not including, end, until yield returns false or the set has no
	// next one. If it yields nothing and does not fail, the set never held that event. lastAppend is a log index
	// at or after the last of them. An event that is gone gives CODE_TRIMMED.
	Read(ctx context.Context, at At, id wire.ShardID, from, end wire.Seq, lastAppend uint64, yield func(Event) bool) error
	// Find is Read for the events of a subject. Of each stretch of others it yields only the last, with just its Seq and Index.
	Find(ctx context.Context, at At, id wire.ShardID, subject string, from, end wire.Seq, lastAppend uint64, yield func(Event) bool) error
	// Ended returns the stream's ended range with the highest token up to the given one, or the zero Range.
	Ended(ctx context.Context, at At, id wire.ShardID, token wire.Token) (Ended, error)
	// Cursor returns the cursor of the append that has the numbers from `from` to just before end, at a log index. It serves events
	// that have no fingerprint. Runs keep no cursors, so found is false once the bundle is gone. An append with other bounds gives
	// CODE_CONFLICT.
	Cursor(ctx context.Context, at At, index uint64, id wire.ShardID, from, end wire.Seq) (cursor []byte, found bool, _ error)
	// Page yields one page of the set's part of the feed, and returns the place after it.
	Page(ctx context.Context, at At, q PageQuery, to PageSink) (*pb.FeedPlace, error)
	// Expire works out what is past its limits. It changes nothing.
	Expire(ctx context.Context, at At, rules Retention) error
	// Digest reads all of the set's history on the node's disk. Trims after the checkpoint must not reach Tidy meanwhile.
	Digest(ctx context.Context, at At, of Checkpoint) (Digest, error)
	// Export gives add each run from the cut `after` through the cut at.Index, oldest first, as a function that writes it out.
	// Events below their stream's first kept number are left out. If after is not known as a cut, it gives CODE_CONFLICT.
	Export(ctx context.Context, after Tip, at At, first func(wire.ShardID) wire.Seq, add func(func(io.Writer) (run.Info, error)) error) error
	// Tidy does a round of one job, on the runs through the cut at which the caller's state has the set sealed.
	// For each job, one caller calls it over and over, with up to job.AtOnce() calls under way.
	Tidy(ctx context.Context, sealed At, job Job, trims Trims) error
	// Archive does a round of the work for object storage. One caller at a time calls it over and over, and picks one
	// node of the set to lead. If that one returns a change, the caller commits it, and may call again at once.
	Archive(ctx context.Context, lead bool) (*pb.ArchiveChange, error)
}

// Tip is the cut through which a backup has a set's runs.
type Tip struct {
	Index uint64
	// Overlaps says that the backup is in a repository, which also takes a run that begins earlier.
	Overlaps bool
}

// PageQuery asks for a page of the feed.
type PageQuery struct {
	From *pb.FeedPlace
	// Goal is the log index to reach. The set has no verdict above At.Index through Goal. If From is inside a
	// stretch that ends later, the page goes on in that stretch, so At must cover it.
	Goal uint64
	// Share picks streams by id.
	Share Share
	// Ranges, unless nil, are ascending pairs of a first and an end id, which hold every stream that Match accepts.
	Ranges []wire.ShardID
	// Match, unless nil, picks among the rest.
	Match func(wire.ShardID) bool
	// Subject, unless empty, leaves out the events that have another. Any trimmed event may have had it, so the sink is told of them all,
	// unless the feed is Fresh: it begins with this page, and so cannot have missed any.
	Subject string
	Fresh   bool
	// A page ends at about Bytes, or 1 MiB if that is zero. Each change of stream counts for NameBytes, or else for the longest name.
	Bytes, NameBytes int
	// A local node, which can ask, also ends it once Full, unless nil, says so.
	Full func() bool
	// Refs lets Fetch leave the payloads on the node.
	Refs bool
}

// PageSink takes a page. The node does not know what is trimmed, so the sink leaves that out.
type PageSink interface {
	Event(wire.ShardID, Event)
	// Gone says that the page passed over events of a stream, all below a number, whose space has been freed.
	// None of them came after the log index.
	Gone(id wire.ShardID, before wire.Seq, index uint64)
	// Stretch says that what follows comes from the log indexes above after, so that the sink can end the page where it likes.
	// If through is 0, it is one bundle. If not, it is the indexes through that one, in the order of (stream, number).
	Stretch(after, through uint64, serviceMilli int64)
}

// Share is one of Of parts of all streams, counted from 0. InBlocks asks for the split of version 1 positions.
type Share struct {
	Number, Of uint32
	InBlocks   bool
	// WideCount ids from WideFirst on are split into runs of adjacent ids, which are cheaper to read apart.
	WideFirst, WideCount uint32
}

// Limit is what one stream may keep. Zero means no limit.
type Limit struct {
	// Age is in service time.
	Age time.Duration
	// Bytes counts payloads.
	Bytes uint64
	// Moved says that other sets may hold some of those bytes, so Retention.Holds must be told of this set's.
	Moved bool
	// Under says that the stream must keep fewer than Bytes, which is how a limit of no bytes is given. It does not go with Moved.
	Under bool
}

// Retention is the retention rules, as a node needs them. A remote node asks the functions of this and the
// following types about whole stretches of ids, so they must take ids that do not exist.
type Retention struct {
	Limit func(wire.ShardID) Limit
	First func(wire.ShardID) wire.Seq
	// Streams is how many streams there are. With none, the call only clears the node's last failure.
	Streams int
	// Now is the service time. Since is that of the last sweep with the same age limits whose trims were all committed, or zero.
	Now, Since time.Duration
	// Trim is told that a stream's events below a number are past its limits, maybe more than once.
	Trim func(id wire.ShardID, before wire.Seq) error
	// Holds is told once of each stretch of consecutive events of a Moved stream, unless all of it is trimmed.
	Holds func(id wire.ShardID, first, end wire.Seq, bytes uint64) error
}

// Job is a kind of work on sealed runs.
type Job uint8

// The jobs.
const (
	// JobMergeWindows merges the runs of single windows, and JobMergeRuns the runs that come of that.
	JobMergeWindows Job = iota
	JobMergeRuns
	// JobReclaim frees the space of trimmed events where that is worth its cost, and JobErase wherever an erasure asks.
	JobReclaim
	JobErase
	// Jobs is how many there are.
	Jobs

	_ = uint(JobReclaim-JobMergeWindows-topLevel) + uint(topLevel-(JobReclaim-JobMergeWindows))
)

// AtOnce returns how many calls for the job should overlap at most. A call that merges lasts until the work that it has begun has ended,
// and the node needs a newer one to begin more. Each may hold a table of every stream's trim.
func (j Job) AtOnce() int32 {
	if j < JobReclaim {
		return 6
	}
	return 1
}

// Trims says which events may be dropped.
type Trims struct {
	// First returns a stream's first kept number. While a backup or a digest needs trimmed events, it returns 0.
	First func(wire.ShardID) wire.Seq
	// Last changes whenever First does, and is zero if nothing is to be dropped.
	Last uint64
	// Erase is the index of the latest erasure. First has every trim from before it.
	Erase uint64
	// Lead is as for Archive. Only that node rewrites archived runs.
	Lead bool
	// Streams is how many streams there are.
	Streams int

	// prefetch, unless nil, is told of streams that First is about to be asked for.
	prefetch func([]wire.ShardID)
}

// Checkpoint is what the state machine had at one log index, as far as history depends on it.
type Checkpoint struct {
	Index uint64
	// Archived is the ledger's list of runs.
	Archived []string
	// Within, if it has two service times in milliseconds, leaves out the archived runs that do not reach in between them.
	// A third number is the end as a time label, which is later if service time has stood still since. The runs up to that count too.
	Within []int64
	// Stream returns a stream's latest token and first kept number, or zeros if it did not exist.
	Stream func(wire.ShardID) (token wire.Token, first wire.Seq)
}

const digestStretches = 64

// Digest sums up a set's history at a Checkpoint. Each sum adds up hashes, so it does not depend on the
// order in which a node meets the events, and so not on how far it has sorted or merged.
type Digest struct {
	// Archived is the index through which events are in object storage, and are left out.
	Archived uint64
	Events   uint64
	// Stretches has a sum for each of some equal stretches of the log above Archived.
	Stretches [digestStretches]uint64
	Ended     uint64
}
