package run

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sort"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// A patch is a run without a few trimmed events, in which every block lies where it did in the old run. A block that has lost events
// is padded to its old size. So a patch is made without reading the other blocks, and a store can copy those by itself.
// See journal/erasing-by-patches.md.

// padding is no block's codec.
const padding = 0xff

func unpadded(block []byte) []byte {
	for len(block) > 0 && block[0] == padding {
		block = block[1:]
	}
	return block
}

// mostPatched bounds the new blocks, which wait in memory, and so the padding that one patch adds.
const mostPatched = 64 << 20

// ErrNoPatch says that the run must be written anew instead.
var ErrNoPatch = errors.New("the run cannot be patched")

func noPatch(why string) error { return fmt.Errorf("%w: %s", ErrNoPatch, why) }

// Patch is such a run. It is safe for concurrent use.
type Patch struct {
	Info
	// Checksum is the CRC-32C of all its bytes, as its index says that they are.
	Checksum uint32

	old         *Reader
	indexOffset int64
	// stretches are those in which a new block begins. blocks are the new ones, in order.
	stretches map[int64]bool
	blocks    []newBlock
	index     Scratch
}

type newBlock struct {
	offset int64
	bytes  []byte
}

// Patch leaves out the events below each stream's first kept number. It reads the index and the blocks near those events.
// The caller checks the patch, and closes it.
func (r *Reader) Patch(ctx context.Context, blocks io.ReaderAt, first func(wire.ShardID) wire.Seq, scratch func() (Scratch, error)) (_ *Patch, err error) {
	p := &Patch{old: r, indexOffset: r.footer.IndexOffset}
	changed, err := p.findChanges(ctx, first)
	if err != nil {
		return nil, err
	} else if p.index, err = scratch(); err != nil {
		return nil, err
	}
	c := Contents{Header: r.Header(), Ended: r.Ended(), Cuts: r.cuts, Scratch: scratch, Version3: true}
	sum := new(runningSum)
	w := newWriter(ctx, io.MultiWriter(io.NewOffsetWriter(p.index, 0), sum), c)
	defer w.recycle()
	w.summary.EventSum, w.sums = r.summary.EventSum, r.summary.EventSum != 0
	if err = p.listGroups(w, blocks, first, changed, sum); err == nil {
		err = p.keepKeys(w)
	}
	if err == nil {
		p.Info, err = w.finish(c)
	}
	if err != nil {
		p.Close()
		return nil, err
	}
	p.Checksum = sum.crc
	return p, nil
}

// findChanges returns the offsets of the blocks that lose events.
func (p *Patch) findChanges(ctx context.Context, first func(wire.ShardID) wire.Seq) (changed map[int64]bool, _ error) {
	if p.old.MayHaveGaps() || p.indexOffset>>stretchShift >= 1<<maxStretchBits {
		return nil, noPatch("it is of an earlier format, has gaps or is too large")
	}
	c := p.old.Seek(nil, 0, 0)
	defer c.Close()
	changed, p.stretches = map[int64]bool{}, map[int64]bool{}
	var size, dropped uint64
	for kept := (firsts{of: first}); c.Next() && size <= mostPatched; {
		if c.BeginsBlock() && ctx.Err() != nil {
			return nil, ctx.Err()
		} else if !kept.cuts(c.span) {
			continue
		} else if !changed[c.group.offset] {
			changed[c.group.offset], p.stretches[c.stretch()], size = true, true, size+c.group.size
		}
		dropped += uint64(min(c.span.End, kept.get(c.span.Shard)) - c.span.First)
	}
	if c.Err() == nil && (dropped == 0 || size > mostPatched || 2*dropped >= p.old.info.Events) {
		return nil, noPatch("it loses no event, or too many")
	}
	return changed, c.Err()
}

// listGroups writes the span pages, each with the groups that it had, and the keys of the stretches that change.
func (p *Patch) listGroups(w *writer, blocks io.ReaderAt, first func(wire.ShardID) wire.Seq, changed map[int64]bool, sum *runningSum) error {
	c, kept := p.old.Seek(blocks, 0, 0), firsts{of: first}
	defer c.Close()
	var blank int64
	for page := 0; w.err == nil && c.Next(); w.err = cmp.Or(w.err, w.ctx.Err()) {
		if page != c.nextPage {
			page = c.nextPage
			w.endPage()
			w.spill()
		}
		blockSum, events := c.group.sum, w.footer.Events
		if c.group.size > 0 && changed[c.group.offset] {
			block, err := p.replaceBlock(w, c, &kept)
			if err != nil {
				return err
			}
			blockSum = checksum(block)
		} else {
			w.copied = w.copied[:0]
			for more, rekeyed := true, p.stretches[c.stretch()]; more && (!rekeyed || w.keyer.addSpan(c)); more = c.group.left > 0 && c.step() {
				w.copied = append(w.copied, c.span)
			}
			w.footer.Events += c.group.events
		}
		if c.err != nil {
			break
		} else if w.footer.Events == events {
			blank += int64(c.group.size)
		}
		if 2*blank > p.indexOffset { // a sample of its blocks might then miss all its events, and retention with it
			return noPatch("most of it would be padding")
		}
		for _, s := range w.copied {
			w.addStream(s.Shard)
		}
		w.listGroup(w.copied, c.group.size, blockSum)
		w.offset += int64(c.group.size)
		sum.add(blockSum, c.group.size)
		w.pacer.Worked(len(w.copied) * SpanWork)
	}
	return cmp.Or(w.err, c.Err())
}

// replaceBlock makes the block that the cursor is at the start of, and leaves its spans in w.copied. It moves the cursor to the last one.
func (p *Patch) replaceBlock(w *writer, c *FileCursor, kept *firsts) ([]byte, error) {
	own := newWriter(w.ctx, io.Discard, Contents{Header: w.footer.Header, Version3: true})
	defer own.recycle()
	for more := true; more; more = c.group.left > 0 && c.step() {
		if !c.span.Trimmed {
			events, err := c.Events()
			if err != nil {
				return nil, err
			}
			w.summary.EventSum -= sumOf(c.span.Shard, events)
			own.fingerprinted = own.fingerprinted || len(own.heads) == 0 && isFingerprinted(unpadded(c.packed)[0]&^withColumn)
		}
		if err := own.addSpan(c, kept.get(c.span.Shard)); err != nil {
			return nil, err
		}
	}
	if own.endGroup(); c.err != nil || own.err != nil {
		return nil, cmp.Or(c.err, own.err)
	} else if len(own.pages) > 0 {
		return nil, noPatch("a block's spans no longer fit one group")
	}
	g := own.filled
	if g.compress(w.pacer); len(g.packed) > int(c.group.size) {
		g.pack(codecOf(false, isFingerprinted(g.codec)), compressTightly)
	}
	if len(g.packed) > int(c.group.size) {
		return nil, noPatch("a block has grown")
	}
	for _, hash := range g.hashes {
		w.keyer.add(hash, c.group.offset)
	}
	w.copied, w.summary.EventSum, w.footer.Events = append(w.copied[:0], g.spans...), w.summary.EventSum+own.summary.EventSum, w.footer.Events+own.footer.Events
	block := append(bytes.Repeat([]byte{padding}, int(c.group.size)-len(g.packed)), g.packed...)
	p.blocks = append(p.blocks, newBlock{c.group.offset, block})
	return block, nil
}

// keepKeys takes over the keys of the other stretches. The old index has only the first bits of each hash, so the new one cannot have more.
func (p *Patch) keepKeys(w *writer) error {
	old, kinds := p.old.shape(), &w.keyer.kinds
	var kept uint64
	if err := p.old.eachKey(w.ctx, func(hash, stretch uint64) {
		if !p.stretches[int64(stretch)] {
			kept, kinds.Subjects = kept+1, kinds.Subjects || hash != trimmedHash
			w.addKey(hash<<(64-old.hashBits) | stretch)
		}
	}); err != nil {
		return err
	}
	if kept > 0 && p.old.summary.Subjects && (!kinds.Subjects || shapeOf(w.sorter.count, p.indexOffset).hashBits > old.hashBits) {
		return noPatch("its index of subjects says too little")
	}
	return w.err
}

// Close removes the patch's scratch file.
func (p *Patch) Close() { _ = p.index.Close() } // nothing in it is needed any more

// newAfter returns the new blocks that end after an offset.
func (p *Patch) newAfter(offset int64) []newBlock {
	return p.blocks[sort.Search(len(p.blocks), func(i int) bool { return p.blocks[i].offset+int64(len(p.blocks[i].bytes)) > offset }):]
}

// Unchanged reports whether some of the patch's bytes are all the old run's.
func (p *Patch) Unchanged(offset, size int64) bool {
	later := p.newAfter(offset)
	return offset+size <= p.indexOffset && (len(later) == 0 || offset+size <= later[0].offset)
}

// Over returns the patch's bytes, given the old run's. It reads none of those that it replaces.
func (p *Patch) Over(old io.ReaderAt) *io.SectionReader {
	return io.NewSectionReader(patched{p, old}, 0, p.Bytes)
}

type patched struct {
	*Patch
	oldBytes io.ReaderAt
}

func (p patched) ReadAt(b []byte, offset int64) (n int, _ error) {
	for n < len(b) {
		at, rest := offset+int64(n), b[n:]
		var err error
		switch later := p.newAfter(at); {
		case at >= p.indexOffset:
			err = readFull(p.index, rest, at-p.indexOffset)
		case len(later) > 0 && later[0].offset <= at:
			rest = rest[:copy(rest, later[0].bytes[at-later[0].offset:])]
		default:
			end := p.indexOffset
			if len(later) > 0 {
				end = later[0].offset
			}
			rest = rest[:min(int64(len(rest)), end-at)]
			err = readFull(p.oldBytes, rest, at)
		}
		if err != nil {
			return n, err
		}
		n += len(rest)
	}
	return n, nil
}
