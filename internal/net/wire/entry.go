package wire

import (
	"fmt"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

// Kind says what a log entry's body is.
type Kind uint8

// The kinds of log entry. Ticks and deals are the leader's, and doors make the rest.
const (
	KindRenewals Kind = 1 + iota // pb.Commands that open, renew or close sessions
	KindAppends                  // a Bundle of set 0, with its events
	KindCommands                 // any other pb.Commands
	KindTick                     // nanoseconds u64 that the leader's clock has moved, and any Obstacles
	KindDeal                     // empty: do one bounded share of the pending grants
	KindHeads                    // Heads
)

// TickCap is the most service time that one tick adds.
const TickCap = 250 * time.Millisecond

// The formats of log entries. Their layout is the same. In version 2 an append's secret is bound to its
// sender's key (see Secret.Bound), and administrative commands have stamps. The first entry of version 3 raises
// the cluster to that version. An entry has a higher one only if its layout is new, and the cluster must have it already.
const (
	FirstEntryVersion = 1
	EntryVersion      = version.First
)

// EntryHeader is the size of what precedes an entry's body:
// version u8, kind u8, link u32, number u64, wall time in Unix milliseconds i64.
const EntryHeader = 22

// Entry is a parsed log entry.
type Entry struct {
	Version uint8
	Kind    Kind
	// Link and Number tell the leader that proposed the entry where its results go.
	Link   uint32
	Number uint64
	// UnixMilli is that leader's wall clock. It is a label and decides nothing.
	UnixMilli int64
	Body      []byte
}

// BeginEntry starts an entry at the end of b. Append the body to it.
func BeginEntry(b []byte, kind Kind, number uint64) []byte {
	b = append(b, EntryVersion, byte(kind), 0, 0, 0, 0)
	return le.AppendUint64(le.AppendUint64(b, number), 0)
}

// StampEntry fills in the leader's part of an entry's header.
func StampEntry(entry []byte, link uint32, unixMilli int64) {
	le.PutUint32(entry[2:], link)
	le.PutUint64(entry[14:], uint64(unixMilli))
}

// MarkErasure notes in a KindAppends entry the latest erasure that its door knew of when the appends arrived.
// The mark lies where StampEntry puts the time, so only the leader sees it.
func MarkErasure(entry []byte, index uint64) { le.PutUint64(entry[14:], index) }

// PredatesErasure returns the number of appends in a door's entry if they are marked as older than an erasure, or else 0.
func (e Entry) PredatesErasure(index uint64) (appends int) {
	var b Bundle
	if e.Kind != KindAppends || uint64(e.UnixMilli) >= index || b.Parse(e.Body) != nil {
		return 0
	}
	return len(b.Appends)
}

// ParseEntry reads an entry's header. The body points into data.
func ParseEntry(data []byte) (Entry, error) {
	if len(data) < EntryHeader {
		return Entry{}, garbled("a log entry of %d bytes has no room for its header", len(data))
	}
	if v := data[0]; v < FirstEntryVersion || v > version.Newest {
		return Entry{}, fmt.Errorf("%w %d: this program reads log entries up to version %d", ErrVersion, v, version.Newest)
	}
	return Entry{Version: data[0], Kind: Kind(data[1]), Link: le.Uint32(data[2:]), Number: le.Uint64(data[6:]),
		UnixMilli: int64(le.Uint64(data[14:])), Body: data[EntryHeader:]}, nil
}

// TickEntry returns a tick of d, which is cut to lie between zero and TickCap.
func TickEntry(d time.Duration) []byte {
	return le.AppendUint64(BeginEntry(nil, KindTick, 0), uint64(min(max(d, 0), TickCap)))
}

// tickTime is the size of a tick's time.
const tickTime = 8

// ParseTick reads the time in a tick's body.
func ParseTick(body []byte) (time.Duration, error) {
	if len(body) < tickTime || le.Uint64(body) > uint64(TickCap) {
		return 0, garbled("a tick is out of range")
	}
	return time.Duration(le.Uint64(body)), nil
}

// CommandsEntry returns an entry that holds the requests.
func CommandsEntry(kind Kind, number uint64, requests ...*pb.Request) []byte {
	return AppendMessage(BeginEntry(nil, kind, number), &pb.Commands{Requests: requests})
}

// Lane returns the kind of entry that carries a client's command, or 0 if the request is not one.
func Lane(r *pb.Request) Kind {
	switch r.GetBody().(type) {
	case *pb.Request_OpenSession, *pb.Request_Renew, *pb.Request_CloseSession:
		return KindRenewals
	case *pb.Request_Acquire, *pb.Request_Release, *pb.Request_JoinPool, *pb.Request_Revoke, *pb.Request_PutPool, *pb.Request_SetPoolState,
		*pb.Request_Trim, *pb.Request_Reopen, *pb.Request_PreferZones, *pb.Request_PutRetention, *pb.Request_CreateKey, *pb.Request_RevokeKey, *pb.Request_LimitKey, *pb.Request_Cut, *pb.Request_Verify,
		*pb.Request_DeletePool, *pb.Request_ShrinkPool, *pb.Request_Seek, *pb.Request_Skip, *pb.Request_TakeStamp, *pb.Request_Erase:
		return KindCommands
	}
	return 0
}
