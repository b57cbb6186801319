package storage

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/net/rpc"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/remote"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/turns"
	"github.com/driftproof/driftproof/internal/varint"
)

// frameBytes is about the most that one answer to a read, or one frame of a long call, holds.
const frameBytes = 512 << 10

// serveFeeder takes a leader's updates.
func (n *Node) serveFeeder(conn net.Conn, _ uint64) {
	defer conn.Close()
	defer context.AfterFunc(n.ctx, func() { _ = conn.Close() })()
	out := wire.NewOutbox(conn, remote.LinkBacklog)
	frames := n.framesOf(conn, out)
	frames.Limit = updateBacklog
	var taken atomic.Uint64
	ctx, stop := context.WithCancel(n.ctx)
	defer stop()
	go clock.Every(ctx, n.cfg.Clock, remote.LinkTimeout/4, func() { out.SendBytes(typeUpdatesTaken, taken.Load(), nil) })
	for carried := (carriedNames{}); ; {
		t, body, err := frames.Next()
		count, body, garbled := wire.SplitID(body)
		u := new(pb.LedgerUpdate)
		if err != nil || garbled != nil || t != typeUpdate || wire.ParseMessage(body, u) != nil || carried.restore(u) != nil {
			return
		}
		if taken.Store(count); !n.UpdateLedger(u) {
			out.SendBytes(typeUpdateRefused, uint64(u.GetSet()), nil)
		}
	}
}

func (n *Node) serveCall(ctx context.Context, c *rpc.Conn, from uint64, t wire.Type, request []byte) ([]byte, error) {
	if t == typeReport {
		report, err := n.Report(ctx)
		return wire.AppendMessage(nil, report), err
	}
	if t == typeFindClaim {
		return n.serveFindClaim(ctx, request)
	}
	if t == typeList || t == typeFind || t == typeCheckLost || t == typeCheckUnindexed {
		return n.servePeer(ctx, t, request)
	}
	if t == typeSurvey || t == typeSurveyRuns || t == typeStandIn || t == typeSurveyBundles || t == typeStandInPart || t == typeSurveyVerdicts || t == typeTakeCopies || t == typeSurveyAbandoned {
		return nil, n.serveSalvage(ctx, c, t, request)
	}
	if t == typeReadBack {
		r := varint.Reader{Rest: request}
		through, err := n.ReadBack(ctx, wire.SetID(r.Next()), r.Next(), r.Next())
		return varint.Append(nil, through), err
	}
	if t == typeListAbandoned {
		return n.serveListAbandoned(request)
	}
	if t == typeCallIn {
		n.callers.note(from, string(request), n.cfg.Clock.Now())
		return nil, nil
	}
	if t == typeRecover {
		return nil, n.serveRecover(ctx, c, request)
	}
	args := new(pb.HistoryCall)
	if err := wire.ParseMessage(request, args); err != nil {
		return nil, err
	}
	call := historyCall{node: n, History: n.Set(wire.SetID(args.GetSet())), args: args, at: At{args.GetAtIndex(), args.GetAtDigest()}, conn: c}
	if t > typePage {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		call.table = table{conn: c, cancel: cancel, parts: map[wire.ShardID]*[tableRows]row{}}
		err := call.long(ctx, t)
		return call.result, cmp.Or(context.Cause(ctx), err)
	}
	if err := call.Await(ctx, call.at); err != nil {
		return nil, err
	}
	class := turns.Queries
	if s, err := n.set(wire.SetID(args.GetSet())); err == nil && t == typePage {
		class = turns.OfFeed(time.Duration(s.serviceTime()-args.GetPlace().GetMilli()) * time.Millisecond)
	}
	err := n.readers.DoAs(ctx, class, from, func(ctx context.Context) error { return call.short(ctx, t) })
	return call.result, err
}

func (n *Node) servePeer(ctx context.Context, t wire.Type, request []byte) ([]byte, error) {
	if t != typeList {
		r := varint.Reader{Rest: request}
		s, err := n.set(wire.SetID(r.Next()))
		if info, ok := run.ParseName(string(r.Rest)); err == nil && ok && t == typeFind {
			return nil, s.archiver.FindForPeer(ctx, info)
		} else if err == nil && ok && t == typeCheckUnindexed {
			return s.checkUnindexed(info)
		} else if err == nil && ok {
			return nil, s.archiver.CheckLost(ctx, info)
		}
		return nil, cmp.Or(err, fmt.Errorf("%q names no run", r.Rest))
	}
	req := new(pb.ListRuns)
	if err := wire.ParseMessage(request, req); err != nil {
		return nil, err
	}
	s, err := n.serving(wire.SetID(req.GetSet()))
	if err != nil {
		return nil, err
	}
	return wire.AppendMessage(nil, s.list(ctx, req)), nil
}

// historyCall is a server's call, on the node that answers it.
type historyCall struct {
	History
	node   *Node
	args   *pb.HistoryCall
	at     At
	conn   *rpc.Conn
	table  table
	result []byte
}

func (c *historyCall) short(ctx context.Context, t wire.Type) error {
	a, id := c.args, wire.ShardID(c.args.GetShard())
	switch t {
	case typeRead:
		ctx := WithPage(ctx, c.node.cfg.Clock, frameBytes)
		err := c.Find(ctx, c.at, id, a.GetSubject(), wire.Seq(a.GetFrom()), wire.Seq(a.GetEnd()), a.GetIndex(), func(e Event) bool {
			if c.result = appendEvent(c.result, &e); a.GetFingerprints() {
				c.result = appendFingerprint(c.result, e.Batch)
			}
			return len(c.result) < frameBytes
		})
		if len(c.result) > 0 {
			return nil // the next call meets the failure again
		}
		return err
	case typeEnded:
		r, err := c.Ended(ctx, c.at, id, wire.Token(a.GetToken()))
		c.result = varint.Append(nil, uint64(r.Shard), uint64(r.Token), uint64(r.First), uint64(r.End), r.Saves, r.Index, r.LostThrough)
		return err
	case typeCursor:
		cursor, found, err := c.Cursor(ctx, c.at, a.GetIndex(), id, wire.Seq(a.GetFrom()), wire.Seq(a.GetEnd()))
		if found {
			c.result = append([]byte{1}, cursor...)
		}
		return err
	}
	return c.page(ctx)
}

func (c *historyCall) long(ctx context.Context, t wire.Type) error {
	switch t {
	case typeExpire:
		return c.expire(ctx)
	case typeDigest:
		d, err := c.Digest(ctx, c.at, Checkpoint{Index: c.args.GetIndex(), Archived: c.args.GetArchived(), Within: c.args.GetArchivedWithin(),
			Stream: func(id wire.ShardID) (wire.Token, wire.Seq) { return wire.Token(c.table.row(id)[1]), c.table.first(id) }})
		c.result, _ = binary.Append(nil, binary.LittleEndian, &d) // a fixed-size struct cannot fail
		return err
	case typeExport:
		return c.Export(ctx, Tip{c.args.GetIndex(), c.args.GetOverlaps()}, c.at, c.table.first, func(write func(io.Writer) (run.Info, error)) error {
			// The caller waits only briefly for a run to begin, and its first bytes may take long to read.
			if err := c.conn.Send(typeBytes, nil); err != nil {
				return err
			}
			info, err := write(c)
			if err != nil {
				return err
			}
			return c.conn.Send(typeRunEnd, []byte(info.Name()))
		})
	case typeTidy:
		return c.Tidy(ctx, c.at, Job(min(c.args.GetJob(), uint32(Jobs))), Trims{First: c.table.first, Last: c.args.GetIndex(), Erase: c.args.GetErase(),
			Lead: c.args.GetLead(), Streams: int(c.args.GetStreams()), prefetch: c.table.prefetch})
	case typeArchive:
		change, err := c.Archive(ctx, c.args.GetLead())
		c.result = wire.AppendMessage(nil, change)
		return err
	}
	return fmt.Errorf("%w: a call of type %d", wire.ErrGarbled, t)
}

// Write sends bytes of a run that is being exported, or none as a sign of progress.
func (c *historyCall) Write(b []byte) (int, error) {
	if len(b) == 0 {
		return 0, c.conn.Send(typeBytes, nil)
	}
	for piece := range slices.Chunk(b, frameBytes) {
		if err := c.conn.Send(typeBytes, piece); err != nil {
			return 0, err
		}
	}
	return len(b), nil
}

func (c *historyCall) expire(ctx context.Context) error {
	const batch = 16 << 10
	var trims []byte
	tell := func(id wire.ShardID, first, end wire.Seq, bytes uint64) (err error) {
		if trims = varint.Append(trims, uint64(id), uint64(first), uint64(end), bytes); len(trims) >= batch {
			trims, err = trims[:0], c.conn.Send(typeTrims, trims)
		}
		return err
	}
	err := c.Expire(ctx, c.at, Retention{Now: time.Duration(c.args.GetNow()), Since: time.Duration(c.args.GetSince()), Streams: int(c.args.GetStreams()),
		First: c.table.first,
		Limit: func(id wire.ShardID) Limit {
			numbers := c.table.row(id)
			return Limit{time.Duration(numbers[1]), numbers[2], numbers[3] == 1, numbers[3] == 2}
		},
		Trim: func(id wire.ShardID, before wire.Seq) error { return tell(id, 0, before, 0) }, Holds: tell})
	return cmp.Or(c.conn.Send(typeTrims, trims), err)
}
