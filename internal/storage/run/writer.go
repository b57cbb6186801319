package run

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"sync"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/priority"
	"github.com/driftproof/driftproof/internal/varint"
)

// Contents is what goes into a run.
type Contents struct {
	Header
	Spans Cursor
	// Ended is sorted by (stream, token).
	Ended iter.Seq2[wire.Range, error]
	// Cuts are for a merged run.
	Cuts []Cut
	// First, if set, returns a stream's first kept number. Earlier events are left out.
	First func(wire.ShardID) wire.Seq
	// Scratch, if set, makes a file in which a large index waits until the blocks have been written.
	// Without it the index waits in memory, and a merge of millions of streams has tens of MB.
	Scratch func() (Scratch, error)
	// Version3 asks for that format, which a cluster may hold from its version 5 on. A run with a subject has it in any case.
	Version3 bool
	// EventSum, unless 0, is that of all the events of Spans, those that First leaves out included. It spares Check from reading them.
	EventSum uint64
	// Helpers is how many other goroutines may compress, or unpack for a Check by the sum. The bytes are the same with any number.
	Helpers int
}

// Scratch is a file that lasts until it is closed.
type Scratch interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
}

// Write writes a run. It fails if a stream's numbers go back, or in version 1 if they have a gap.
func Write(ctx context.Context, dst io.Writer, c Contents) (Info, error) {
	w := newWriter(ctx, dst, c)
	defer w.recycle()
	if parts, ok := c.Spans.(*merged); ok && w.sums && c.EventSum != 0 && parts.wholeRuns() {
		w.summary.EventSum, w.sums, w.inherited = c.EventSum, false, true
	}
	if err := w.addSpans(c.Spans, c.First); err != nil {
		return Info{}, err
	}
	w.endGroup()
	w.passOn(0)
	return w.finish(c)
}

func newWriter(ctx context.Context, dst io.Writer, c Contents) *writer {
	w := writers.Get().(*writer)
	w.out.Reset(dst)
	w.ctx, w.footer, w.makeScratch, w.pacer = ctx, footer{Header: c.Header}, c.Scratch, priority.PacerOf(ctx)
	w.footer.version3, w.keyer.emit = c.Version3 && c.chained(), w.addKey
	w.sums = w.footer.version3
	w.startHelpers(c.Helpers)
	return w
}

// finish writes the index.
func (w *writer) finish(c Contents) (Info, error) {
	w.endPage()
	w.footer.IndexOffset, w.footer.SpanPages = w.offset, uint32(w.top.len())
	w.unspill()
	w.flushPages()
	if err := w.addEnded(c.Ended); err != nil {
		return Info{}, err
	}
	w.footer.EndedPages = uint32(w.top.len()) - w.footer.SpanPages
	if c.chained() {
		f := newFilter(w.streams)
		w.footer.Cuts, w.footer.FilterBytes = uint32(len(c.Cuts)), uint32(len(f))
		w.top, _ = binary.Append(w.top, le, c.Cuts) // fixed-size structs cannot fail
		w.top = append(w.top, f...)
	}
	if w.footer.version3 {
		w.writeKeys()
		if w.summary.Kinds = w.keyer.kinds; !w.sums && !w.inherited {
			w.summary.EventSum = 0
		}
		w.top = w.summary.appendTo(w.top)
	}
	w.footer.TopSum = checksum(w.top)
	end, sum := w.footer.appendTo(w.top)
	if w.write(end); w.err == nil {
		w.err = w.out.Flush()
	}
	return Info{c.Extent, w.footer.Events, w.offset, sum}, w.err
}

const spillBytes = 1 << 20

// writer builds a run. Its buffers outlive the run, so that sealing makes no garbage.
type writer struct {
	ctx     context.Context
	pacer   *priority.Pacer
	out     *bufio.Writer
	err     error // the first failure; nothing is written after it
	offset  int64
	footer  footer
	streams []wire.ShardID

	summary summary
	sums    bool // its EventSum covers every event so far
	// inherited says instead that it is that of a merge's parts, less the events left out so far. Kept ones then need no hashing.
	inherited bool
	keyer     keyer
	sorter    keySorter

	copied []Span // scratch space of copyBlock

	// The open group.
	spans           []Span
	heads, payloads []byte
	hashes          []uint64 // of its subjects and marks
	subjects        []cut
	previous        head
	fingerprinted   bool

	// Groups that have ended wait in these to be written.
	filled    *endedGroup
	unwritten []*endedGroup
	toHelpers chan *endedGroup // or nil

	// pages holds the pages not yet written, the last of which may be open.
	pages     []byte
	page      pageRef // of the open page
	pageStart int     // where it starts in pages
	pageShard wire.ShardID
	indexSize int64
	top       pageRefs

	// scratch holds the first spilled bytes of the span pages.
	makeScratch func() (Scratch, error)
	scratch     Scratch
	spilled     int64
}

// head is an event's fields as a block codes them.
type head struct {
	size, token, index, label, skew int64
	batch                           wire.Fingerprint
}

var writers = sync.Pool{New: func() any { return &writer{out: bufio.NewWriterSize(nil, 256<<10)} }}

func (w *writer) recycle() {
	const keepPages = 4 << 20
	if w.toHelpers != nil {
		close(w.toHelpers)
	}
	for _, g := range w.unwritten {
		g.helping.Wait()
	}
	if cap(w.pages) > keepPages {
		w.pages = nil
	}
	for _, s := range []Scratch{w.scratch, w.sorter.scratch} {
		if s != nil {
			_ = s.Close() // nothing in it is needed any more
		}
	}
	if cap(w.sorter.keys) > 2*keysAtOnce {
		w.sorter = keySorter{}
	}
	w.out.Reset(nil)
	*w = writer{out: w.out, streams: w.streams[:0], copied: w.copied[:0], spans: w.spans[:0], heads: w.heads[:0], payloads: w.payloads[:0],
		pages: w.pages[:0], top: w.top[:0], hashes: w.hashes[:0], subjects: w.subjects[:0], sorter: keySorter{keys: w.sorter.keys[:0], spare: w.sorter.spare}}
	writers.Put(w)
}

func (w *writer) write(b []byte) {
	if w.err == nil {
		_, w.err = w.out.Write(b)
		w.offset += int64(len(b))
	}
}

func (w *writer) addSpans(c Cursor, firstKept func(wire.ShardID) wire.Seq) error {
	var last Span
	if firstKept == nil {
		firstKept = func(wire.ShardID) wire.Seq { return 0 }
	}
	kept := firsts{of: firstKept}
	whole, _ := c.(wholeRun)
	parts, _ := c.(*merged)
	for w.err == nil && c.Next() {
		s := c.Span()
		if !s.follows(last.Shard, last.End, w.footer.chained()) {
			return s.cannotFollow(last.Shard, last.End)
		}
		if whole != nil && w.copyBlock(whole.file(), &kept, false) || parts != nil && w.copyLoneBlock(parts, &kept) {
			last = c.Span()
			continue
		}
		if whole == nil && BeginsBlock(c) {
			w.endGroup()
		}
		w.addStream(s.Shard)
		last = s
		if err := w.addSpan(c, kept.get(s.Shard)); err != nil {
			return err
		}
	}
	if w.err != nil {
		return w.err
	}
	return c.Err()
}

// addSpan adds a cursor's span, without the events below a number.
func (w *writer) addSpan(c Cursor, first wire.Seq) error {
	s := c.Span()
	if s.Trimmed || s.End <= first {
		if w.inherited && !s.Trimmed {
			events, err := c.Events() // trimmed events need not be readable
			w.summary.EventSum, w.inherited = w.summary.EventSum-sumOf(s.Shard, events), err == nil
		}
		s.Gap = s.Gap && s.End > first
		w.addTrimmed(s)
		return nil
	}
	events, err := c.Events()
	if err != nil {
		return err
	}
	if s.First < first {
		gone := first - s.First
		w.addTrimmed(Span{Shard: s.Shard, First: s.First, End: first, LastIndex: events[gone-1].Index})
		if w.inherited {
			w.summary.EventSum -= sumOf(s.Shard, events[:gone])
		}
		events = events[gone:]
	}
	for i := range events {
		w.addEvent(s.Shard, &events[i])
	}
	return nil
}

func (w *writer) addStream(id wire.ShardID) {
	if n := len(w.streams); n == 0 || w.streams[n-1] != id {
		w.streams = append(w.streams, id)
	}
}

// follows reports whether the span can come after one of a stream that ends at a number, which is zero at the start.
func (s *Span) follows(shard wire.ShardID, end wire.Seq, gaps bool) bool {
	return s.First != 0 && s.First < s.End && (end == 0 || s.Shard > shard || s.Shard == shard && (s.First == end || s.First > end && gaps))
}

func (s *Span) cannotFollow(shard wire.ShardID, end wire.Seq) error {
	return fmt.Errorf("events %d to %d of stream %d cannot follow event %d of stream %d", s.First, s.End-1, s.Shard, end-1, shard)
}

// extend returns the open group's last span if it is of this stream and kind and ends at first, or else a new one.
// Gaps are never joined, so that each stays at its log index.
func (w *writer) extend(shard wire.ShardID, first wire.Seq, trimmed, gap bool) *Span {
	if n := len(w.spans); n > 0 && !gap && !w.spans[n-1].Gap && w.spans[n-1].Shard == shard && w.spans[n-1].Trimmed == trimmed && w.spans[n-1].End == first {
		return &w.spans[n-1]
	}
	if len(w.spans) == groupSpans {
		w.endGroup()
	}
	w.spans = append(w.spans, Span{Shard: shard, First: first, Trimmed: trimmed, Gap: gap})
	return &w.spans[len(w.spans)-1]
}

func (w *writer) addTrimmed(gone Span) {
	s := w.extend(gone.Shard, gone.First, true, gone.Gap)
	s.End, s.LastIndex, w.hashes = gone.End, gone.LastIndex, append(w.hashes, hashOfMark(gone))
}

func (w *writer) addEvent(shard wire.ShardID, e *Event) {
	if e.Batch.Known() && !w.fingerprinted && len(w.heads) > 0 {
		w.endGroup()
	}
	s := w.extend(shard, e.Seq, false, false)
	w.fingerprinted = w.fingerprinted || e.Batch.Known()
	s.End, s.LastIndex, s.Bytes = e.Seq+1, e.Index, s.Bytes+uint64(len(e.Data))
	h, p := head{int64(e.SizeWord()), int64(e.Token), int64(e.Index), e.UnixMilli, e.ServiceMilli - e.UnixMilli, e.Batch}, w.previous
	for _, delta := range [...]int64{h.size - p.size, h.token - p.token, h.index - p.index, h.label - p.label, h.skew - p.skew} {
		w.heads = binary.AppendVarint(w.heads, delta)
	}
	if w.fingerprinted {
		w.heads = binary.AppendUvarint(binary.AppendVarint(w.heads, int64(h.batch.Save-p.batch.Save)), uint64(h.batch.Sum^p.batch.Sum))
	}
	if e.SubjectLen > 0 {
		w.subjects = append(w.subjects, cut{len(w.payloads), len(w.payloads) + int(e.SubjectLen)})
	}
	w.previous, w.payloads = h, append(w.payloads, e.Data...)
	w.footer.Events++
	w.hashes = w.note(w.hashes, shard, e)
	if len(w.heads)+len(w.payloads) >= blockTarget {
		w.endGroup()
	}
}

// note adds an event to the summary, and its hash to those of its group.
func (w *writer) note(hashes []uint64, shard wire.ShardID, e *Event) []uint64 {
	if w.sums {
		w.summary.EventSum += eventHash(shard, e)
	}
	if !isKeyed(e) {
		return hashes
	}
	w.footer.version3 = w.footer.version3 || e.SubjectLen > 0 && w.footer.chained()
	return append(hashes, hashOfEvent(e))
}

// endGroup passes the open block on, to be compressed and written.
func (w *writer) endGroup() {
	if len(w.spans) == 0 {
		return
	}
	g := w.nextGroup()
	if g.spans = append(g.spans, w.spans...); len(w.heads) > 0 {
		g.raw = append(append(binary.AppendUvarint(g.raw, uint64(len(w.heads))), w.heads...), w.payloads...)
	}
	// Each event goes through zstd once: in its merge, unless that will take over its block as it is.
	quick := w.footer.Level == 0 && (!w.footer.chained() || w.footer.version3 && !fillsBlock(len(w.spans), w.spans[0]))
	g.codec, g.hashes, w.hashes = codecOf(quick, w.fingerprinted), append(g.hashes, w.hashes...), w.hashes[:0]
	if wantsColumn(w.payloads, w.subjects) {
		g.subjects = append(g.subjects, w.subjects...)
	}
	w.spans, w.heads, w.payloads, w.subjects, w.previous, w.fingerprinted = w.spans[:0], w.heads[:0], w.payloads[:0], w.subjects[:0], head{}, false
	if w.err == nil {
		w.err = w.ctx.Err()
	}
}

// writeGroup writes a block and adds its spans to the open page.
func (w *writer) writeGroup(g *endedGroup) {
	for _, hash := range g.hashes {
		w.keyer.add(hash, w.offset)
	}
	w.listGroup(g.spans, uint64(len(g.packed)), checksum(g.packed))
	w.write(g.packed)
	if len(w.pages)-w.pageStart >= pageTarget {
		w.endPage()
		w.spill()
	}
}

// listGroup adds to the open page the spans of the block that comes next.
func (w *writer) listGroup(spans []Span, size uint64, sum uint32) {
	w.beginPage(key{spans[0].Shard, uint64(spans[0].First)})
	w.pages = le.AppendUint32(binary.AppendUvarint(w.pages, size), sum)
	w.pages = binary.AppendUvarint(w.pages, uint64(len(spans)))
	for _, s := range spans {
		count := uint64(s.End-s.First) << 1
		if s.Trimmed {
			count |= 1
		}
		if s.Gap {
			s.Bytes = gapBytes
		}
		w.pages = varint.Append(w.pages, uint64(s.Shard-w.pageShard), uint64(s.First), count, s.Bytes, s.LastIndex-w.footer.After)
		w.pageShard = s.Shard
	}
}

// beginPage opens a page unless one is open.
func (w *writer) beginPage(first key) {
	if len(w.pages) == w.pageStart {
		w.page, w.pageShard = pageRef{first: first, offset: w.indexSize, block: w.offset}, 0
	}
}

func (w *writer) endPage() {
	if page := w.pages[w.pageStart:]; len(page) > 0 {
		w.page.size, w.page.sum = uint32(len(page)), checksum(page)
		w.top = w.page.appendTo(w.top)
		w.pageStart, w.indexSize = len(w.pages), w.indexSize+int64(len(page))
	}
}

// spill moves the pages, all of which have ended, to the scratch file once there are enough.
func (w *writer) spill() {
	if len(w.pages) < spillBytes || w.makeScratch == nil || w.err != nil {
		return
	}
	if w.scratch == nil {
		if w.scratch, w.err = w.makeScratch(); w.err != nil {
			return
		}
	}
	_, w.err = w.scratch.WriteAt(w.pages, w.spilled)
	w.spilled += int64(len(w.pages))
	w.pages, w.pageStart = w.pages[:0], 0
}

func (w *writer) unspill() {
	if w.spilled > 0 && w.err == nil {
		_, w.err = io.CopyN(w.out, io.NewSectionReader(w.scratch, 0, w.spilled), w.spilled)
		w.offset += w.spilled
	}
}

func (w *writer) flushPages() {
	w.endPage()
	w.write(w.pages)
	w.pages, w.pageStart = w.pages[:0], 0
}

func (w *writer) addEnded(ranges iter.Seq2[wire.Range, error]) error {
	var last key
	var lastEnd wire.Seq
	for r, err := range ranges {
		if err != nil {
			return err
		}
		k := key{r.Shard, uint64(r.Token)}
		// Entries of version 2 could record a block's token in pieces, each after the last: see state.numberParts.
		if piece := k == last && r.First >= lastEnd; !last.less(k) && !piece {
			return fmt.Errorf("token %d of stream %d cannot end after token %d of stream %d", r.Token, r.Shard, last.number, last.shard)
		}
		last, lastEnd = k, r.End
		w.beginPage(k)
		w.pages = varint.Append(w.pages, uint64(r.Shard-w.pageShard), uint64(r.Token))
		if r.Saves > 0 {
			w.pages = varint.Append(w.pages, 0, r.Saves)
		}
		w.pages = varint.Append(w.pages, uint64(r.First), uint64(r.End-r.First))
		if w.pageShard = r.Shard; w.footer.chained() {
			w.pages = binary.AppendUvarint(w.pages, r.Index-w.footer.After)
		}
		if len(w.pages) >= pageTarget {
			w.flushPages()
		}
	}
	w.flushPages()
	return w.err
}
