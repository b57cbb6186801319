package record

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
	"github.com/driftproof/driftproof/internal/testing/lab/source"
)

// A packed record is for moving between hosts. It goes lease by lease, with each field in a
// compressed column of its own, and leaves out what the source can tell: an answer is then little
// more than its wait. Only the times of grants, ends and answers lose precision. They are rounded
// up, so packing never accuses a read, and lengthens a wait by at most 3%, or 10 µs, up to 1 ms.
type packed struct {
	Scenario []byte
	Epoch    Time
	Leases   int
	Notes    int
	Columns  [columns][]byte
}

const (
	colShard = iota
	colToken
	colNext
	colGranted
	colEnded
	colFlags // held at the grant, the count of Held entries, the End, and the worker
	colCursor
	colAnswers
	colOutcome
	colEvents
	colWait
	colLongWait
	colRare // whatever most leases or answers do not have
	colNotes
	columns
)

const (
	grantStep = 100 * time.Microsecond
	// workerShift leaves colFlags a byte for the End.
	workerShift = 11
	// misnumbered stands for Stored with a number other than the lease's next.
	misnumbered = int64(outcomes)
)

// waitSteps are the waits that one byte can give. Longer ones are whole milliseconds.
var waitSteps = func() (steps []time.Duration) {
	for d := 10 * time.Microsecond; len(steps) < math.MaxUint8; d = max(d+10*time.Microsecond, min(d*103/100, d+time.Millisecond)) {
		steps = append(steps, d)
	}
	return steps
}()

// Pack writes a small copy of each record in src to dst. Statuses and Scan read it as they do the original.
func Pack(s *scenario.Scenario, src, dst string) error {
	statuses, err1 := Statuses(src)
	epoch, err2 := Epoch(src)
	text, err3 := s.Marshal()
	encoder, err4 := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true), zstd.WithEncoderConcurrency(1))
	if err := errors.Join(err1, err2, err3, err4, os.MkdirAll(dst, 0o755)); err != nil {
		return err
	}
	defer encoder.Close()
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, status := range statuses {
		group.Go(func() error {
			p := packer{packed: packed{Scenario: text, Epoch: epoch}, source: source.New(s)}
			return p.pack(status.Path, filepath.Join(dst, filepath.Base(status.Path)), encoder)
		})
	}
	return group.Wait()
}

type packer struct {
	packed
	source   *source.Source
	previous previous
}

// previous holds the last value of each column that is written as differences.
type previous struct{ shard, token, granted, ended int64 }

type timed[T any] struct {
	at    Time
	value T
}

// packedLease is all that is kept of a lease.
type packedLease struct {
	grant   timed[Grant]
	answers []timed[Answer]
	held    []timed[Time] // the first and the last
	end     timed[End]
}

func (p *packer) pack(from, to string, encoder *zstd.Encoder) error {
	f, header, err := open(from)
	if err != nil {
		return err
	}
	f.Close()
	var leases []packedLease
	var durations [Metrics]Histogram
	err = Scan(from, Visitor{
		Grant: func(at Time, g Grant) {
			g.Cursor = bytes.Clone(g.Cursor)
			leases = append(leases, packedLease{grant: timed[Grant]{at, g}})
		},
		Answer: func(at Time, a Answer) {
			leases[a.Lease].answers = append(leases[a.Lease].answers, timed[Answer]{at, a})
		},
		Held: func(at Time, l Lease, since Time) {
			if held := leases[l].held; len(held) < 2 {
				leases[l].held = append(held, timed[Time]{at, since})
			} else if since > held[1].value {
				held[1] = timed[Time]{at, since}
			}
		},
		End: func(at Time, l Lease, how End) { leases[l].end = timed[End]{at, how} },
		Note: func(at Time, n Note) {
			if n.Durations != nil && !n.Durations.Metric.BySecond() {
				durations[n.Durations.Metric].AddAll(n.Durations)
			} else {
				p.putNote(at, n)
			}
		},
	})
	if errors.Is(err, ErrDamaged) {
		header[wordAt] = header[wordStarted] // what is left is kept, as a record that ends early
	} else if err != nil {
		return err
	}
	for m := range Metrics {
		if d := durations[m].Drain(m); d != nil {
			p.putNote(Time(header[wordAt]), Note{Durations: d})
		}
	}
	for i := range leases {
		p.putLease(&leases[i])
	}
	for i, column := range p.Columns {
		p.Columns[i] = encoder.EncodeAll(column, nil)
	}
	var out bytes.Buffer
	header[wordMagic] = packedMagic
	if err := errors.Join(binary.Write(&out, binary.NativeEndian, header), gob.NewEncoder(&out).Encode(p.packed)); err != nil {
		return err
	}
	return os.WriteFile(to, out.Bytes(), 0o644)
}

func (p *packer) put(column int, n int64) {
	p.Columns[column] = binary.AppendVarint(p.Columns[column], n)
}

func (p *packer) putDelta(column int, previous *int64, n int64) {
	p.put(column, n-*previous)
	*previous = n
}

func (p *packer) putBytes(column int, b []byte) {
	p.put(column, int64(len(b)))
	p.Columns[column] = append(p.Columns[column], b...)
}

func (p *packer) putNote(at Time, n Note) {
	text, _ := json.Marshal(n) // a Note holds nothing that could fail
	p.put(colNotes, int64(at-p.Epoch))
	p.putBytes(colNotes, text)
	p.Notes++
}

func (p *packer) putLease(l *packedLease) {
	g := l.grant.value
	p.Leases++
	p.putDelta(colShard, &p.previous.shard, int64(g.Shard))
	p.putDelta(colToken, &p.previous.token, int64(g.Token))
	p.putDelta(colGranted, &p.previous.granted, int64(l.grant.at.Add(grantStep-1))/int64(grantStep))
	p.put(colNext, int64(g.Next))
	p.putBytes(colCursor, g.Cursor)
	flags := int64(g.Worker)<<workerShift | int64(l.end.value)<<3 | int64(len(l.held))<<1
	if g.Held {
		flags |= 1
	}
	p.put(colFlags, flags)

	p.put(colAnswers, int64(len(l.answers)))
	dues, next := newDues(p.source, p.Epoch, g), g.Next
	for _, a := range l.answers {
		if a.value.Outcome == Stored && a.value.First != next {
			p.put(colOutcome, misnumbered)
			p.put(colRare, int64(a.value.First))
		} else {
			p.put(colOutcome, int64(a.value.Outcome))
		}
		p.put(colEvents, int64(a.value.Events))
		next += a.value.Events
		wait := a.at.Sub(dues.last(a.value.Events))
		step, _ := slices.BinarySearch(waitSteps, wait)
		p.Columns[colWait] = append(p.Columns[colWait], byte(step))
		if step == len(waitSteps) {
			p.put(colLongWait, int64((wait+time.Millisecond-1)/time.Millisecond))
		}
	}
	for _, h := range l.held {
		p.put(colRare, int64(h.at-p.Epoch))
		p.put(colRare, int64(h.at-h.value))
	}
	if l.end.value != 0 {
		p.putDelta(colEnded, &p.previous.ended, int64(l.end.at.Add(grantStep-1))/int64(grantStep))
	}
}

// dues tells when a lease's events were due.
type dues struct {
	source *source.Source
	stream source.Stream
	epoch  Time
}

func newDues(src *source.Source, epoch Time, g Grant) dues {
	stream, _ := src.Resume(g.Shard%src.Shards(), g.Cursor) // with a bad grant, waits merely pack worse
	return dues{src, stream, epoch}
}

// last passes over some events, and returns the time of the last.
func (d *dues) last(events uint64) Time {
	due := d.stream.Due
	for range events {
		if due = d.stream.Due; due == source.Never { // a damaged record can claim any number
			break
		}
		d.source.Advance(&d.stream)
	}
	return d.epoch.Add(min(due, d.source.End()))
}

type unpacker struct {
	packed
	source   *source.Source
	previous previous
	err      error
}

func scanPacked(r io.Reader, v Visitor) error {
	var u unpacker
	if err := gob.NewDecoder(r).Decode(&u.packed); err != nil {
		return err
	}
	s, err := scenario.Parse(u.Scenario)
	if err != nil {
		return err
	}
	u.source = source.New(s)
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer decoder.Close()
	for i, column := range u.Columns {
		if u.Columns[i], err = decoder.DecodeAll(column, nil); err != nil {
			return err
		}
	}
	return u.scan(v)
}

func (u *unpacker) scan(v Visitor) error {
	for l := 0; l < u.Leases && u.err == nil; l++ {
		u.lease(Lease(l), &v)
	}
	for i := 0; i < u.Notes && u.err == nil && v.Note != nil; i++ {
		var n Note
		at := u.Epoch + Time(u.get(colNotes))
		if n, u.err = parseNote(u.take(colNotes, u.get(colNotes))); u.err == nil {
			v.Note(at, n)
		}
	}
	return u.err
}

func (u *unpacker) take(column int, n int64) (b []byte) {
	if n < 0 || n > int64(len(u.Columns[column])) {
		u.err = io.ErrUnexpectedEOF
		return []byte{0}
	}
	b, u.Columns[column] = u.Columns[column][:n], u.Columns[column][n:]
	return b
}

func (u *unpacker) get(column int) int64 {
	n, size := binary.Varint(u.Columns[column])
	u.take(column, int64(cmp.Or(size, -1)))
	return n
}

func (u *unpacker) getDelta(column int, previous *int64) int64 {
	*previous += u.get(column)
	return *previous
}

func (u *unpacker) lease(l Lease, v *Visitor) {
	flags := u.get(colFlags)
	g := Grant{
		Shard: uint32(u.getDelta(colShard, &u.previous.shard)), Token: uint64(u.getDelta(colToken, &u.previous.token)),
		Next: uint64(u.get(colNext)), Cursor: u.take(colCursor, u.get(colCursor)), Held: flags&1 != 0, Worker: uint32(flags >> workerShift),
	}
	if at := Time(u.getDelta(colGranted, &u.previous.granted)) * Time(grantStep); v.Grant != nil {
		v.Grant(at, g)
	}
	dues, next := newDues(u.source, u.Epoch, g), g.Next
	for n := u.get(colAnswers); n > 0 && u.err == nil; n-- {
		outcome := u.get(colOutcome)
		a := Answer{Lease: l, Outcome: Outcome(outcome), First: next, Events: uint64(u.get(colEvents))}
		if outcome == misnumbered {
			a.Outcome, a.First = Stored, uint64(u.get(colRare))
		} else if outcome < 0 || outcome > misnumbered {
			u.err = fmt.Errorf("unknown outcome %d", outcome)
			return
		}
		next += a.Events
		at := dues.last(a.Events)
		if step := int(u.take(colWait, 1)[0]); step < len(waitSteps) {
			at = at.Add(waitSteps[step])
		} else {
			at = at.Add(time.Duration(u.get(colLongWait)) * time.Millisecond)
		}
		if v.Answer != nil {
			v.Answer(at, a)
		}
	}
	for range flags >> 1 & 3 {
		at := u.Epoch + Time(u.get(colRare))
		if since := at - Time(u.get(colRare)); v.Held != nil {
			v.Held(at, l, since)
		}
	}
	if how := End(flags >> 3); how != 0 {
		if at := Time(u.getDelta(colEnded, &u.previous.ended)) * Time(grantStep); v.End != nil {
			v.End(at, l, how)
		}
	}
}
