package run

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"slices"
	"sort"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/priority"
	"github.com/driftproof/driftproof/internal/varint"
)

// Reader reads a run's index. It is safe for concurrent use.
type Reader struct {
	info         Info
	footer       footer
	index        io.ReaderAt
	spans, ended pageRefs
	cuts         []Cut
	filter       filter
	summary      summary
	top          int64 // where that begins
	inObject     bool
	excerpt      bool // it is from OpenPages
}

// readFooter returns where the footer begins.
func (r *Reader) readFooter() (offset int64, _ error) {
	b := make([]byte, footerSize, footerSize+chainedFields)
	if r.info.chained() {
		b = b[:cap(b)]
	}
	offset = r.info.Bytes - int64(len(b))
	if err := readFull(r.index, b, offset); err != nil {
		return 0, r.fail(offset, err)
	}
	sum, err := r.footer.parse(b)
	if err != nil {
		return 0, r.fail(offset, err)
	} else if (Info{r.footer.Extent, r.footer.Events, r.info.Bytes, sum}) != r.info {
		return 0, r.fail(offset, errOtherName)
	}
	return offset, nil
}

var errOtherName = damaged("the footer does not match the name")

// Open reads the footer and the top of the run that info describes. It reads nothing before
// IndexOffset, so the blocks may be kept elsewhere.
func Open(info Info, index io.ReaderAt) (*Reader, error) {
	return (&Reader{info: info, index: index}).open()
}

// OpenObject is Open for a run of which the node has no index. Its failures say so.
func OpenObject(info Info, object io.ReaderAt) (*Reader, error) {
	return (&Reader{info: info, index: object, inObject: true}).open()
}

// InObject reports whether the index is read from the archive.
func (r *Reader) InObject() bool { return r.inObject }

func (r *Reader) open() (*Reader, error) {
	offset, err := r.readFooter()
	if err != nil {
		return nil, err
	}
	f := &r.footer
	refsSize := (int64(f.SpanPages) + int64(f.EndedPages)) * pageRefSize
	filterEnd := refsSize + int64(f.Cuts)*int64(binary.Size(Cut{})) + int64(f.FilterBytes)
	topSize := filterEnd
	if f.version3 {
		topSize += summarySize
	}
	if f.IndexOffset < 0 || f.IndexOffset > offset-topSize {
		return nil, r.fail(offset, errOtherName)
	}
	r.top = offset - topSize
	top, err := readChecked(r.index, nil, r.top, int(topSize), f.TopSum)
	if err != nil {
		return nil, r.fail(r.top, err)
	}
	split := int(f.SpanPages) * pageRefSize
	r.spans, r.ended, r.cuts, r.filter = top[:split], top[split:refsSize], make([]Cut, f.Cuts), top[filterEnd-int64(f.FilterBytes):filterEnd]
	_, _ = binary.Decode(top[refsSize:], le, r.cuts) // the size is right
	if f.version3 {
		if err := r.parseSummary(top[filterEnd:], offset-summarySize); err != nil {
			return nil, err
		}
	}
	return r, nil
}

// Identify returns what the name of the run in a file would say, if the file ends like a run.
func Identify(file []byte) (Info, bool) {
	for _, size := range []int{footerSize + chainedFields, footerSize} {
		var f footer
		if len(file) >= size {
			if sum, err := f.parse(file[len(file)-size:]); err == nil {
				return Info{f.Extent, f.Events, int64(len(file)), sum}, true
			}
		}
	}
	return Info{}, false
}

// Through returns a copy that reads the index through a wrapper.
func (r *Reader) Through(wrap func(io.ReaderAt) io.ReaderAt) *Reader {
	wrapped := *r
	wrapped.index = wrap(r.index)
	return &wrapped
}

// Cuts returns the places at which the run's parts met, in order. A run of version 1 does not know them.
func (r *Reader) Cuts() []Cut { return r.cuts }

// Header says what the run covers.
func (r *Reader) Header() Header { return r.footer.Header }

// IndexOffset returns where the blocks end.
func (r *Reader) IndexOffset() int64 { return r.footer.IndexOffset }

func (r *Reader) fail(offset int64, err error) *Error {
	return &Error{Run: r.info, Offset: offset, InObject: r.inObject, Err: err}
}

func readFull(src io.ReaderAt, b []byte, offset int64) error {
	if offset < 0 {
		return damaged("it is cut short")
	}
	n, err := src.ReadAt(b, offset)
	switch {
	case n == len(b):
		return nil
	case errors.Is(err, io.EOF):
		return damaged("it is cut short")
	}
	return err
}

func readChecked(src io.ReaderAt, buf []byte, offset int64, size int, sum uint32) ([]byte, error) {
	buf = slices.Grow(buf[:0], size)[:size]
	if err := readFull(src, buf, offset); err != nil {
		return buf, err
	}
	if checksum(buf) != sum {
		return buf, damaged("a checksum does not match")
	}
	return buf, nil
}

func (r *Reader) readPage(buf []byte, p pageRef) ([]byte, error) {
	offset := r.footer.IndexOffset + p.offset
	if p.size > maxPage {
		return buf, r.fail(offset, damaged("a page claims %d bytes", p.size))
	}
	buf, err := readChecked(r.index, buf, offset, int(p.size), p.sum)
	if err != nil {
		return buf, r.fail(offset, err)
	}
	return buf, nil
}

// search returns the last page that starts at or before k, or 0.
func (t pageRefs) search(k key) int {
	return max(sort.Search(t.len(), func(i int) bool { return k.less(t.at(i).first) })-1, 0)
}

// Ended yields all the ended ranges, sorted by (stream, token).
func (r *Reader) Ended() iter.Seq2[wire.Range, error] { return r.endedPages(0, r.ended.len()) }

// LastEnded returns the stream's ended range with the highest token up to the given one, or the zero Range.
func (r *Reader) LastEnded(shard wire.ShardID, token wire.Token) (last wire.Range, _ error) {
	k := key{shard, uint64(token)}
	page := r.ended.search(k)
	for e, err := range r.endedPages(page, min(page+1, r.ended.len())) {
		if err != nil || k.less(key{e.Shard, uint64(e.Token)}) {
			return last, err
		}
		if e.Shard == shard {
			last = e
		}
	}
	return last, nil
}

func (r *Reader) endedPages(from, end int) iter.Seq2[wire.Range, error] {
	return func(yield func(wire.Range, error) bool) {
		var buf []byte
		for i := from; i < end; i++ {
			var err error
			if buf, err = r.readPage(buf, r.ended.at(i)); err != nil {
				yield(wire.Range{}, err)
				return
			}
			var e wire.Range
			for d := (varint.Reader{Rest: buf}); len(d.Rest) > 0; {
				e.Shard += wire.ShardID(d.Next())
				if e.Token, e.First, e.Saves = wire.Token(d.Next()), wire.Seq(d.Next()), 0; e.First == 0 {
					e.Saves, e.First = d.Next(), wire.Seq(d.Next())
				}
				e.End = e.First + wire.Seq(d.Next())
				if r.info.chained() {
					e.Index = r.info.After + d.Next()
				}
				if d.Bad {
					err = r.fail(r.footer.IndexOffset+r.ended.at(i).offset, damaged("a page is cut short"))
				}
				if !yield(e, err) || err != nil {
					return
				}
			}
		}
	}
}

// VerifyBlock checks the checksum of the block at an offset.
func (r *Reader) VerifyBlock(blocks io.ReaderAt, offset int64) error {
	c := r.Seek(blocks, 0, 0)
	defer c.Close()
	c.nextPage = r.pageOfBlock(offset)
	for c.Next() {
		if c.group.size > 0 && c.group.offset >= offset {
			return c.readBlock()
		}
	}
	return c.Err()
}

// Verify checks every checksum of the index, and those of the blocks unless blocks is nil.
func (r *Reader) Verify(ctx context.Context, blocks io.ReaderAt) error {
	if err := r.VerifyContents(ctx, blocks); err != nil {
		return err
	}
	return r.eachKey(ctx, nil)
}

// VerifyContents is Verify without the subject index, which writing the run again makes from its events.
func (r *Reader) VerifyContents(ctx context.Context, blocks io.ReaderAt) error {
	c := r.Seek(blocks, 0, 0)
	defer c.Close()
	for pacer := priority.PacerOf(ctx); c.Next(); {
		if !c.BeginsBlock() {
			continue
		} else if err := ctx.Err(); err != nil {
			return err
		}
		if blocks != nil && c.group.size > 0 {
			if err := c.readBlock(); err != nil {
				return err
			}
		}
		pacer.Worked(groupSpans * SpanWork / 4) // nothing is unpacked
	}
	if c.Err() != nil {
		return c.Err()
	}
	for _, err := range r.Ended() {
		if err != nil {
			return err
		}
	}
	return nil
}
