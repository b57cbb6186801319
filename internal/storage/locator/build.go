package locator

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"math"
	"slices"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/priority"
)

// defaultBatchEntries are sorted at once, which takes 32 MiB. Each batch then waits in a scratch file, as a locator of one part.
const defaultBatchEntries = 1 << 20

// ReadRun calls use with a run's index and its blocks.
type ReadRun func(r run.Info, use func(index *run.Reader, blocks io.ReaderAt) error) error

// runError is a failure to read one of the runs that a locator is being made of.
type runError struct {
	run.Info
	error
}

func (e runError) Unwrap() error { return e.error }

// Build writes a locator of some runs, which are in order. It reads the blocks of those that have subjects, since a run's
// own index has too few bits of each hash: among 60,000 runs, it would send each lookup to a hundred in vain.
func Build(ctx context.Context, runs []run.Info, read ReadRun, out Output) (*Locator, error) {
	spill, err := out.Scratch()
	if err != nil {
		return nil, err
	}
	defer spill.Close()
	b := &builder{ctx: ctx, spill: spill, most: cmp.Or(out.batchEntries, defaultBatchEntries), runs: make([]Run, len(runs)), becomes: make([]int32, len(runs))}
	for i, info := range runs {
		b.becomes[i] = int32(i)
		err := read(info, func(index *run.Reader, blocks io.ReaderAt) error { return b.addRun(uint32(i), info, index, blocks) })
		if failed := cmp.Or(ctx.Err(), b.err); failed != nil {
			return nil, failed
		} else if err != nil {
			return nil, runError{info, err}
		}
	}
	if b.flush(); b.err != nil {
		return nil, b.err
	}
	return merge(ctx, b.runs, b.sources, out)
}

type builder struct {
	ctx     context.Context
	runs    []Run
	becomes []int32

	batch [tables]sorted
	most  int

	spill   run.Scratch
	spilled int64
	sources []*source
	err     error // of the scratch file
}

type sorted []Entry

func (s *sorted) peek() (Entry, bool) {
	if len(*s) == 0 {
		return Entry{}, false
	}
	return (*s)[0], true
}

func (s *sorted) pop() error {
	*s = (*s)[1:]
	return nil
}

func (b *builder) add(t table, e Entry) {
	if b.batch[t] = append(b.batch[t], e); len(b.batch[subjects])+len(b.batch[streams]) >= b.most {
		b.flush()
	}
}

func (b *builder) flush() {
	const entryBytes = 9
	var size [tables]uint64
	var from [tables]entries
	for t, batch := range b.batch {
		slices.SortFunc(batch, compareEntries)
		size[t], from[t], b.batch[t] = entryBytes*uint64(len(batch)), &batch, batch[:0]
	}
	l := shaped(0, b.runs, size, math.MaxUint64)
	b.err = cmp.Or(b.err, l.writePart(b.ctx, 0, from, io.NewOffsetWriter(b.spill, b.spilled)))
	part := io.NewSectionReader(b.spill, b.spilled, l.parts[0])
	b.sources, b.spilled = append(b.sources, &source{l, func(int) io.ReaderAt { return part }, b.becomes}), b.spilled+l.parts[0]
}

func (b *builder) addRun(number uint32, info run.Info, index *run.Reader, blocks io.ReaderAt) error {
	r := &b.runs[number]
	*r = Run{Info: info, Outline: index.Outline()}
	if index.Kinds().Trimmed {
		r.marks |= hasTrimmed
	}
	if index.Kinds().Lost {
		r.marks |= hasLost
	}
	if run.LastStandIn(info.Extent, index.Cuts(), catalog.TopLevel) != 0 {
		r.marks |= hasStandIn
	}
	if err := b.addSpans(number, index, blocks); err != nil {
		return err
	}
	last := Entry{key: math.MaxUint64}
	for ended, err := range index.Ended() {
		if err != nil {
			return err
		} else if key := endedKey(ended.Shard); key != last.key {
			last = Entry{key: key, run: number, At: uint64(ended.Token)}
			b.add(streams, last)
		}
	}
	return nil
}

func (b *builder) addSpans(number uint32, index *run.Reader, blocks io.ReaderAt) error {
	c, pacer := index.Seek(blocks, 0, 0), priority.PacerOf(b.ctx)
	defer c.Close()
	// A lost event may be a mark in a block, and only from version 3 on does the run say whether it has any.
	plain := index.Version3() && !index.Kinds().Lost
	var stream, last Entry
	whole, begun := false, false
	endStream := func() {
		if !whole {
			stream.Count = 0
		}
		if begun {
			b.add(streams, stream)
		}
	}
	for c.Next() {
		span := c.Span()
		page, stretch := c.Place()
		b.runs[number].shards = span.Shard + 1
		if key := streamKey(span.Shard); !begun || key != stream.key {
			endStream()
			stream, whole, begun = Entry{key: key, run: number, Page: page, At: uint64(span.First)}, plain, true
		}
		whole = whole && !span.Trimmed && uint64(span.First) == stream.At+stream.Count
		stream.Count = uint64(span.End) - stream.At
		if pacer.Worked(run.SpanWork); c.BeginsBlock() && cmp.Or(b.ctx.Err(), b.err) != nil {
			return nil
		} else if span.Trimmed || !index.Kinds().Subjects {
			continue
		}
		events, err := c.Events()
		if err != nil {
			return err
		}
		for i := range events {
			if e := &events[i]; e.SubjectLen > 0 {
				if found := (Entry{key: subjectKey(e.Subject()), run: number, Page: page, At: stretch}); found != last {
					b.add(subjects, found)
					last = found
				}
			}
		}
		pacer.Worked(int(span.Bytes))
	}
	endStream()
	return c.Err()
}

func sectionOf(b []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(b), 0, int64(len(b)))
}
