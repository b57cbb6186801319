package window

import (
	"fmt"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// Loader returns the body of a verdict's bundle. It may use *buf, and grow it, but the body may also lie elsewhere.
type Loader func(v *pb.Verdict, buf *[]byte) ([]byte, error)

// Unpacked is a bundle whose events can be read. Reusing one for the next saves its allocations.
type Unpacked struct {
	verdict *pb.Verdict
	bundle  wire.Bundle
	buf     []byte
	events  []byte
	// fingerprinted is false for a bundle that was made again from a run, since it has lost its batches.
	fingerprinted bool
}

// Unpack loads a verdict's bundle.
func (u *Unpacked) Unpack(v *pb.Verdict, load Loader) (err error) {
	u.events, err = u.unpackTo(u.events[:0], v, load)
	return err
}

// unpackTo appends the coded events to dst.
func (u *Unpacked) unpackTo(dst []byte, v *pb.Verdict, load Loader) ([]byte, error) {
	err := u.parse(v, load)
	if err == nil {
		dst, err = u.bundle.Events(dst)
	}
	return dst, ofEntry(v, err)
}

func ofEntry(v *pb.Verdict, err error) error {
	if err != nil {
		return fmt.Errorf("the bundle of log entry %d: %w", v.GetIndex(), err)
	}
	return nil
}

// parse loads a bundle as far as its heads.
func (u *Unpacked) parse(v *pb.Verdict, load Loader) error {
	u.verdict = v
	body, err := load(v, &u.buf)
	if err == nil {
		u.fingerprinted = v.GetFingerprinted() && wire.BundleSum(body) == v.GetSum()
		err = u.bundle.Parse(body)
	}
	if err == nil {
		err = checkParts(&u.bundle, v)
	}
	return err
}

// Appends yields the appends that counted, in order.
func (u *Unpacked) Appends(yield func(*wire.Append, Place) bool) {
	eachCounted(&u.bundle, u.verdict, u.fingerprinted, yield)
}

// Events yields the events of the streams that want accepts, in the order in which they were stored, until yield returns false.
func (u *Unpacked) Events(want func(wire.ShardID) bool, yield func(wire.ShardID, run.Event) bool) error {
	for a, at := range u.Appends {
		if !want(a.Shard) {
			continue
		}
		if more, err := eventsOf(u.verdict, u.events, a.Shard, countedOf(a, at), yield); !more {
			return err
		}
	}
	return nil
}

func countedOf(a *wire.Append, at Place) counted {
	return counted{seq: a.Seq, token: a.Token, batch: at.batch, offset: uint32(at.offset), size: a.Size, count: a.Count}
}

// eventsOf yields the events of one append, out of all the coded events of its bundle.
func eventsOf(v *pb.Verdict, all []byte, shard wire.ShardID, a counted, yield func(wire.ShardID, run.Event) bool) (more bool, _ error) {
	e := run.Event{Seq: a.seq, Token: a.token, UnixMilli: v.GetUnixMs(), Index: v.GetIndex(), ServiceMilli: v.GetServiceMs(), Batch: a.batch}
	coded := all[a.offset : a.offset+a.size]
	var ok bool
	for ; e.Seq < a.seq+wire.Seq(a.count); e.Seq++ {
		if e.Data, e.SubjectLen, coded, ok = wire.NextEvent(coded); !ok {
			return false, errShort(shard, e.Index)
		}
		if !yield(shard, e) {
			return false, nil
		}
	}
	return true, nil
}

func errShort(shard wire.ShardID, index uint64) error {
	return fmt.Errorf("an append to stream %d in log entry %d holds fewer events than it claims", shard, index)
}
