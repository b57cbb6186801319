package run

import (
	"cmp"
	"context"
	"io"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/priority"
)

// readBucket gives the keys of one bucket to use, or with nil only checks its checksum. It returns the buffer for reuse.
func (r *Reader) readBucket(buf []byte, number uint64, use func(hash, stretch uint64)) ([]byte, error) {
	at := r.summary.Directory + int64(number)*bucketRefSize
	buf = slices.Grow(buf[:0], bucketRefSize)[:bucketRefSize]
	if err := readFull(r.index, buf, at); err != nil {
		return buf, r.fail(at, err)
	}
	offset, size, count, sum := int64(le.Uint64(buf)), le.Uint32(buf[8:]), le.Uint32(buf[12:]), le.Uint32(buf[16:])
	if le.Uint32(buf[20:]) != refSum(number, buf[:20]) || offset < r.footer.IndexOffset || offset > r.summary.Directory-int64(size) {
		return buf, r.fail(at, damaged("an entry in the directory of subjects is malformed"))
	}
	buf, err := readChecked(r.index, buf, offset, int(size), sum)
	if err != nil {
		return buf, r.fail(offset, err)
	}
	shape, bucket := r.shape(), bitReader{bytes: buf}
	for hash := shape.lowestIn(number); count > 0 && use != nil; count-- {
		hash += bucket.getRice()
		stretch := bucket.get(shape.stretchBits)
		if bucket.overran() || shape.bucketOf(hash) != number {
			return buf, r.fail(offset, damaged("a bucket of subjects is malformed"))
		}
		use(hash, stretch)
	}
	return buf, nil
}

// eachKey reads the whole subject index.
func (r *Reader) eachKey(ctx context.Context, use func(hash, stretch uint64)) (err error) {
	var buf []byte
	pacer := priority.PacerOf(ctx)
	for number := range min(r.summary.Keys, 1<<r.shape().bucketBits) {
		if buf, err = r.readBucket(buf, number, use); err != nil || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
		pacer.Worked(4 * len(buf))
	}
	return nil
}

// LookUp reads which blocks may hold events of a subject, for MayBeAbout. With trims, trimmed spans count too, as lost events
// always do. Only a run of version 3 holds any subject, or ever has.
func (c *FileCursor) LookUp(subject string, trims bool) {
	c.stretches = c.stretches[:0]
	shape, hashes := c.r.shape(), []uint64{wire.SubjectHash([]byte(subject))}
	if c.r.summary.Lost {
		hashes = append(hashes, lostHash)
	}
	if c.r.summary.Trimmed && trims {
		hashes = append(hashes, trimmedHash)
	}
	for i := 0; i < len(hashes) && c.r.summary.Keys > 0 && c.err == nil; i++ {
		sought, _ := shape.split(hashes[i])
		c.packed, c.err = c.r.readBucket(c.packed, shape.bucketOf(sought), func(hash, stretch uint64) {
			for ; hash == sought && int64(stretch) <= c.r.footer.IndexOffset>>stretchShift; stretch += 1 << maxStretchBits {
				c.stretches = append(c.stretches, int64(stretch))
			}
		})
	}
	slices.SortFunc(c.stretches, func(a, b int64) int { return cmp.Compare(b, a) })
}

// MayBeAbout reports whether the current span may have events of the subject that was looked up.
func (c *FileCursor) MayBeAbout() bool {
	n, stretch := len(c.stretches), c.stretch()
	for n > 0 && c.stretches[n-1] < stretch {
		n--
	}
	c.stretches = c.stretches[:n]
	return n > 0 && c.stretches[n-1] == stretch
}

// BlocksAbout returns about how many of the blocks that are yet to be passed may hold the subject.
func (c *FileCursor) BlocksAbout() int { return len(c.stretches) }

// NextAbout is Next for the spans of which MayBeAbout is true. It reads few other pages.
func (c *FileCursor) NextAbout() bool {
	for len(c.stretches) > 0 {
		// Groups of trimmed spans have no size, so several pages may begin at the stretch's first byte.
		if start := c.stretches[len(c.stretches)-1] << stretchShift; !c.r.excerpt && c.nextPage < c.r.spans.len() && c.r.spans.at(c.nextPage).block < start {
			c.jump(c.r.pageOfBlock(start - 1))
		}
		if !c.Next() {
			break
		} else if c.MayBeAbout() {
			return true
		}
	}
	return false
}

// LacksSubject reports whether LookUp would find nothing in a run. It reads a few KB, where Open may read hundreds.
func LacksSubject(info Info, index io.ReaderAt, subject string, trims bool) (_ Header, lacks bool, _ error) {
	r := &Reader{info: info, index: index}
	offset, err := r.readFooter()
	if b := make([]byte, summarySize); err == nil && r.Version3() {
		if err = readFull(index, b, offset-summarySize); err == nil {
			err = r.parseSummary(b, offset-summarySize)
		}
	}
	if err != nil {
		return Header{}, false, err
	}
	c := r.Seek(nil, 0, 0)
	defer c.Close()
	c.LookUp(subject, trims)
	return r.Header(), c.BlocksAbout() == 0 && c.err == nil, c.err
}
