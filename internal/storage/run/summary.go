package run

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// summary is what a run of version 3 says of its events as a whole. It ends the top, and is coded field by field.
// A checksum of its own follows it, so that it can be read alone.
type summary struct {
	// EventSum adds up eventHash over all the events. It is 0 if that is not known.
	EventSum uint64
	// The subject index has so many keys, and its directory begins at this offset in the run.
	Keys      uint64
	Directory int64
	// DirectorySum makes the run's name depend on the subject index. Readers go by the directory's own checksums.
	DirectorySum uint32
	Kinds
}

// Kinds says what a subject index has keys for.
type Kinds struct{ Subjects, Trimmed, Lost bool }

const summarySize = 31 + 4

func (s *summary) appendTo(b []byte) []byte {
	start := len(b)
	b, _ = binary.Append(b, le, s) // a fixed-size struct cannot fail
	return le.AppendUint32(b, checksum(b[start:]))
}

// parseSummary takes the summary that lies at an offset.
func (r *Reader) parseSummary(b []byte, offset int64) error {
	n, _ := binary.Decode(b, le, &r.summary) // the size is right
	if le.Uint32(b[n:]) != checksum(b[:n]) || r.summary.Directory < 0 || r.summary.Directory > offset {
		return r.fail(offset, damaged("its summary is malformed"))
	}
	return nil
}

// eventHash covers all that is stored of an event. Any change to just one of its numbers changes it.
func eventHash(shard wire.ShardID, e *Event) uint64 {
	return wire.Mix(wire.Mix(wire.EventSum(e.Data, e.SubjectLen),
		uint64(shard)*0xa0761d6478bd642f+uint64(e.Seq)*0xe7037ed1a0b428db+uint64(e.Token)*0x8ebc6af09c88c6e3+e.Index*0x589965cc75374cc3),
		uint64(e.UnixMilli)*0x1d8e4e27c47d124f+uint64(e.ServiceMilli)*0xeb44accab455d165+e.Batch.Save*0x2d358dccaa6c78a5+uint64(e.Batch.Sum)*0x8bb84b93962eacc9)
}

func sumOf(shard wire.ShardID, events []Event) (sum uint64) {
	for i := range events {
		sum += eventHash(shard, &events[i])
	}
	return sum
}

// Version3 reports whether the run is of that format.
func (r *Reader) Version3() bool { return r.footer.version3 }

// Audit is a cursor over all of a run, for one who reads every event. It works out what the subject index must hold.
type Audit struct {
	*FileCursor
	keyer keyer
	sum   keySum
}

// keySum is the same for some keys in any order.
type keySum struct{ count, sum uint64 }

func (s *keySum) add(hash, stretch uint64) {
	s.count, s.sum = s.count+1, s.sum+wire.Mix(wire.Mix(1, hash), stretch)
}

// Audit begins one. The caller closes it.
func (r *Reader) Audit(blocks io.ReaderAt) *Audit {
	a, shape := &Audit{FileCursor: r.Seek(blocks, 0, 0)}, r.shape()
	a.keyer.emit = func(k subjectKey) { a.sum.add(shape.split(k)) }
	return a
}

// Next implements Cursor.
func (a *Audit) Next() bool { return a.FileCursor.Next() && a.keyer.addSpan(a.FileCursor) }

// addSpan makes the keys of a cursor's span. A failure becomes the cursor's.
func (k *keyer) addSpan(c *FileCursor) bool {
	if c.span.Trimmed {
		k.add(hashOfMark(c.span), c.group.offset)
		return true
	}
	var events []Event
	events, c.err = c.Events()
	for i := range events {
		if e := &events[i]; isKeyed(e) {
			k.add(hashOfEvent(e), c.group.offset)
		}
	}
	return c.err == nil
}

// CheckIndex compares the subject index with the events, once the cursor has passed them all.
func (a *Audit) CheckIndex(ctx context.Context) error {
	var has keySum
	if err := a.r.eachKey(ctx, has.add); err != nil {
		return err
	} else if a.r.Version3() && (has != a.sum || a.r.summary.Kinds != a.keyer.kinds) {
		return fmt.Errorf("%w: its index of subjects has %d keys where its events have %d, or other ones", ErrDiffers, has.count, a.sum.count)
	}
	return nil
}
