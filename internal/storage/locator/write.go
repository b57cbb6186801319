package locator

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/priority"
)

const (
	// A slot of subjects has its bucket inside, so that a lookup makes one request. It is filled to three quarters on average,
	// at which about one in a hundred overflows.
	subjectSlot, subjectFill = 8 << 10, 6 << 10
	// A stream has an entry in most runs, which no slot of one size would fit. So all of those buckets are in the overflow.
	streamBucket = 4 << 10
	// defaultPartBytes bounds the scratch file in which a part is put together.
	defaultPartBytes = 256 << 20
	writeBuffer      = 256 << 10
)

// Output is where a new locator goes.
type Output struct {
	ID ID
	// Generation must be above that of the locators whose place it takes.
	Generation uint64
	Scratch    func() (run.Scratch, error)
	Put        func(name string, data *io.SectionReader) error
	// Only tests set these.
	partBytes    uint64
	batchEntries int
}

// entries are those of one table, in order.
type entries interface {
	peek() (Entry, bool)
	pop() error
}

// shaped returns a locator with room for tables of about some sizes, and with no size for its parts yet.
func shaped(id ID, runs []Run, bytes [tables]uint64, partBytes uint64) *Locator {
	parts := (bytes[subjects]+bytes[streams])/partBytes + 1
	l := &Locator{ID: id, runs: runs, parts: make([]int64, parts)}
	each := bytes[subjects] / parts
	l.shapes[subjects] = shape{slots: each/subjectFill + 1, slotBytes: min(slotHead+each*subjectSlot/subjectFill, subjectSlot)}
	l.shapes[streams] = shape{slots: bytes[streams]/parts/streamBucket + 1, slotBytes: slotHead}
	return l
}

// writePart takes the entries of one part, and notes its size.
func (l *Locator) writePart(ctx context.Context, part int, from [tables]entries, to io.WriterAt) error {
	pacer := priority.PacerOf(ctx)
	slots := bufio.NewWriterSize(pacer.Writer(io.NewOffsetWriter(to, 0)), writeBuffer)
	overflow := bufio.NewWriterSize(pacer.Writer(io.NewOffsetWriter(to, l.startOf(tables))), writeBuffer)
	l.parts[part] = l.startOf(tables)
	var bucket []byte
	for t := range tables {
		s := &l.shapes[t]
		slot := make([]byte, s.slotBytes)
		for number := uint64(part) * s.slots; number < uint64(part+1)*s.slots; number++ {
			var err error
			if bucket, err = l.fillBucket(bucket[:0], t, number, from[t]); err != nil || ctx.Err() != nil {
				return cmp.Or(err, ctx.Err())
			} else if len(bucket) > maxBucket {
				return errors.New("one key has too many entries")
			}
			clear(slot)
			if len(bucket) <= len(slot)-slotHead {
				copy(slot[slotHead:], bucket)
			} else {
				le.PutUint64(slot[4:], uint64(l.parts[part]))
				l.parts[part] += int64(len(bucket))
				_, _ = overflow.Write(bucket) // Flush returns any failure
			}
			le.PutUint32(slot, uint32(len(bucket)))
			le.PutUint32(slot[12:], l.bucketSum(t, number, bucket))
			_, _ = slots.Write(slot)
			s.bytes += uint64(len(bucket))
			pacer.Worked(8 * len(bucket))
		}
	}
	return cmp.Or(slots.Flush(), overflow.Flush())
}

// fillBucket codes the entries of one slot. It drops repeats, and joins a subject's places in a run once they are Many.
func (l *Locator) fillBucket(b []byte, t table, slot uint64, from entries) ([]byte, error) {
	var room [mostPlaces]Entry
	var last Entry
	for e, more := from.peek(); more && l.slotOf(t, e.key) == slot; {
		group, first := room[:0], e
		for ; more && e.key == first.key && e.run == first.run; e, more = from.peek() {
			switch {
			case len(group) > 0 && (group[len(group)-1] == e || group[0].Page == Many):
			case len(group) == mostPlaces || e.Page == Many:
				group = append(group[:0], Entry{key: e.key, run: e.run, Page: Many})
			default:
				group = append(group, e)
			}
			if err := from.pop(); err != nil {
				return nil, err
			}
		}
		for _, e := range group {
			previous := &last
			if len(b) == 0 {
				previous = nil
			}
			b = t.appendEntry(b, e, previous)
			last = e
		}
	}
	return b, nil
}

// merge writes a locator of some runs, from sources that together have each of them once.
func merge(ctx context.Context, runs []Run, sources []*source, out Output) (*Locator, error) {
	var bytes [tables]uint64
	var from [tables]entries
	for t := range tables {
		for _, src := range sources {
			kept := len(src.becomes) - countDropped(src.becomes)
			bytes[t] += uint64(float64(src.shapes[t].bytes) * float64(kept) / float64(len(src.becomes)))
		}
		m, err := mergeOf(t, sources)
		if err != nil {
			return nil, err
		}
		from[t] = &m
	}
	l := shaped(out.ID, runs, bytes, cmp.Or(out.partBytes, defaultPartBytes))
	l.generation = out.Generation
	for part := range l.parts {
		if err := l.putPart(ctx, part, from, out); err != nil {
			return nil, err
		}
	}
	for _, rest := range from {
		if _, more := rest.peek(); more {
			return nil, errors.New("the entries of a locator came out of order")
		}
	}
	head := l.head()
	l.size = len(head)
	return l, out.Put(l.headName(), sectionOf(head))
}

func countDropped(becomes []int32) (dropped int) {
	for _, number := range becomes {
		if number < 0 {
			dropped++
		}
	}
	return dropped
}

func (l *Locator) putPart(ctx context.Context, part int, from [tables]entries, out Output) error {
	file, err := out.Scratch()
	if err != nil {
		return err
	}
	defer file.Close()
	if err := l.writePart(ctx, part, from, file); err != nil {
		return err
	}
	return out.Put(l.ID.partName(part), io.NewSectionReader(file, 0, l.parts[part]))
}

// Merge writes one locator in place of some, for those of their runs that keep accepts. No two of those may overlap, unless they are the same.
func Merge(ctx context.Context, from []*Locator, keep func(run.Info) bool, open func(name string) io.ReaderAt, out Output) (*Locator, error) {
	var runs []Run
	for _, l := range from {
		runs = append(runs, slices.DeleteFunc(slices.Clone(l.runs), func(r Run) bool { return !keep(r.Info) })...)
	}
	byName := func(a, b Run) int { return run.Compare(a.Info, b.Info) }
	slices.SortFunc(runs, byName)
	if runs = slices.Compact(runs); len(runs) == 0 {
		return nil, errors.New("no run is left")
	}
	taken := make([]bool, len(runs))
	var sources []*source
	for _, l := range from {
		src := &source{Locator: l, part: func(part int) io.ReaderAt { return open(l.ID.partName(part)) }}
		for _, r := range l.runs {
			if i, found := slices.BinarySearchFunc(runs, r, byName); found && !taken[i] {
				src.becomes, taken[i] = append(src.becomes, int32(i)), true
			} else {
				src.becomes = append(src.becomes, -1)
			}
		}
		sources = append(sources, src)
	}
	return merge(ctx, runs, sources, out)
}
