package storage

import (
	"context"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/net/rpc"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/remote"
	"github.com/driftproof/driftproof/internal/varint"
)

// Calls of the Storage service. Those from typeRead on take a pb.HistoryCall. Numbers in results are uvarints.
const (
	typeReport     = rpc.TypeUser + iota // gives a pb.NodeReport
	typeList                             // takes a pb.ListRuns, and gives a pb.RunList
	typeFind                             // takes a set and a run's name, and looks for its object in the archive
	typeSurvey                           // takes a set and an index, and sends typeBytes with a Holding in each
	typeSurveyRuns                       // takes a set and pairs of indexes, and sends the same
	typeStandIn                          // takes a set and a Holding
	typeRead                             // gives some events, or none if the set has no next one
	typeEnded                            // gives shard, token, first, end
	typeCursor                           // gives 1 and the cursor, or nothing
	typePage                             // gives a page as fetched.go describes it
	typeExpire                           // sends typeTrims
	typeDigest                           // gives a Digest, field by field
	typeExport                           // sends typeBytes, and typeRunEnd after each run
	typeTidy                             // gives nothing
	typeArchive                          // gives a pb.ArchiveChange, or nothing
	_                                    // is no longer used

	typeRows   // the node sends pairs of a first id and a count, tableRows in all at most, and the caller answers with those rows
	typeTrims  // repeated: shard, first, end and bytes of a stretch; or with a first of 0, a trim below end
	typeBytes  // of a run
	typeRunEnd // its name

	_ // nor are these two
	_

	// These calls came with version 4.
	typeSurveyBundles // takes a set and some verdicts, and sends what typeSurvey does
	typeStandInPart   // takes a set, the sum of a stand-in's verdicts and Holding, their size, an offset and the bytes there

	// These came with version 5.
	typeFindClaim // takes a pb.ArchivePlace, and gives the address at which the node has found it
	typeRecover   // is a call, which takes a pb.RecoverCall. The node then sends typeVerdicts, typeRows and typeCommit
	typeVerdicts  // the caller answers with some more, or with none
	typeCommit    // has a pb.RolledForward, and the caller answers once that is committed

	typeSurveyVerdicts // is a call, which takes a set, and sends typeBytes with a pb.NotedWindow in each. A large one takes several
	typeTakeCopies     // is a call, which takes a set and a node's id and address, and sends an empty typeBytes if it has copied anything
	typeCallIn         // is a call to a server, which takes the caller's address

	// These calls came with version 6.
	typeCheckLost       // takes a set and a run's name, and fails unless the node has neither a copy nor the object
	typeListAbandoned   // takes a set, and gives the names of files, one a line
	typeSurveyAbandoned // takes a set, and of each lost piece its two indexes and its digest. It sends what typeSurvey does

	// This call came with version 7.
	typeCheckUnindexed // takes a set and a run's name, and fails if the node has more of it than an empty file. It gives a byte if it has that

	// This call came with version 8.
	typeReadBack // takes a set and two indexes, and gives an index
)

// Frames of the Ledger service.
const (
	typeUpdate        = wire.TypePeer + iota // count u64, pb.LedgerUpdate
	typeUpdatesTaken                         // count u64; sent now and then, to show that the node is there
	typeUpdateRefused                        // set u64

	_ = uint(remote.TypeArriving - typeUpdateRefused - 1)
)

func appendEvent(b []byte, e *Event) []byte {
	b = varint.Append(b, uint64(e.Seq), uint64(e.Token), uint64(e.UnixMilli), e.Index, uint64(e.ServiceMilli), e.SizeWord())
	return append(b, e.Data...)
}

func parseEvent(r *varint.Reader) Event {
	e := Event{Seq: wire.Seq(r.Next()), Token: wire.Token(r.Next()), UnixMilli: int64(r.Next()), Index: r.Next(), ServiceMilli: int64(r.Next())}
	e.TakeData(r, r.Next())
	return e
}

func appendFingerprint(b []byte, f wire.Fingerprint) []byte {
	return varint.Append(b, f.Save, uint64(f.Sum))
}

func parseFingerprint(r *varint.Reader) wire.Fingerprint {
	return wire.Fingerprint{Save: r.Next(), Sum: uint32(r.Next())}
}

// row is what a long call needs to know of one stream: its first kept number, and then what the call adds.
type row [4]uint64

// tableRows are sent at a time. A long call meets the streams in order, run after run, and asks for each row once.
const tableRows = 4096

func sendRows(c *rpc.Conn, request []byte, table func(wire.ShardID) row) error {
	r := varint.Reader{Rest: request}
	var rows []byte
	for left := uint64(tableRows); len(r.Rest) > 0 && !r.Bad; {
		first, count := wire.ShardID(r.Next()), min(r.Next(), left)
		for i := range wire.ShardID(count) {
			numbers := table(first + i)
			rows = varint.Append(rows, numbers[:]...)
		}
		left -= count
	}
	return c.Send(typeRows, rows)
}

// table is a node's copy of the caller's rows. If it cannot get one, it ends the call, and gives zeros, which drop nothing.
type table struct {
	conn   *rpc.Conn
	cancel context.CancelCauseFunc
	parts  map[wire.ShardID]*[tableRows]row
	single map[wire.ShardID]row
}

func (t *table) row(id wire.ShardID) row {
	part := t.parts[id/tableRows]
	if part == nil {
		if numbers, ok := t.single[id]; ok {
			return numbers
		}
		part = new([tableRows]row)
		t.fetch(varint.Append(nil, uint64(id/tableRows*tableRows), tableRows), part[:])
		t.parts[id/tableRows] = part
	}
	return part[id%tableRows]
}

func (t *table) first(id wire.ShardID) wire.Seq { return wire.Seq(t.row(id)[0]) }

// prefetch gets the rows of scattered streams, without those of their neighbours.
func (t *table) prefetch(ids []wire.ShardID) {
	t.single = map[wire.ShardID]row{}
	for some := range slices.Chunk(slices.Compact(slices.Sorted(slices.Values(ids))), tableRows) {
		var request []byte
		for _, id := range some {
			request = varint.Append(request, uint64(id), 1)
		}
		rows := make([]row, len(some))
		t.fetch(request, rows)
		for i, id := range some {
			t.single[id] = rows[i]
		}
	}
}

func (t *table) fetch(request []byte, rows []row) {
	var kind wire.Type
	var r varint.Reader
	err := t.conn.Send(typeRows, request)
	if err == nil {
		kind, r.Rest, err = t.conn.Next()
	}
	for i := range rows {
		rows[i] = row{r.Next(), r.Next(), r.Next(), r.Next()}
	}
	if err == nil && (kind != typeRows || r.Bad) {
		err = fmt.Errorf("%w: the rows of some streams", wire.ErrGarbled)
	}
	if err != nil {
		t.cancel(err)
		clear(rows)
	}
}
