package run

import (
	"io"
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// SkipTo has Next pass over the streams below one, without reading the pages that hold only those.
func (c *FileCursor) SkipTo(shard wire.ShardID) {
	if k := (key{shard, 0}); c.target.less(k) {
		if c.target = k; c.nextPage < c.r.spans.len() && !k.less(c.r.spans.at(c.nextPage).first) {
			c.jump(c.r.spans.search(k))
		}
	}
}

// jump leaves the current page for a later one, whose first span does not follow the current one.
func (c *FileCursor) jump(page int) {
	c.nextPage, c.page.Rest, c.group.left, c.span = page, nil, 0, Span{}
}

// pageOfBlock returns the page that lists the block at an offset.
func (r *Reader) pageOfBlock(offset int64) int {
	return max(sort.Search(r.spans.len(), func(i int) bool { return r.spans.at(i).block > offset })-1, 0)
}

// Listed is what the top says of a span page: its streams lie from First through Last, and its blocks from Offset up to End.
type Listed struct {
	First, Last wire.ShardID
	Offset, End int64
}

// PagesFrom yields the span pages from the one that lists the block at an offset on. It reads nothing.
func (r *Reader) PagesFrom(offset int64) iter.Seq[Listed] {
	return func(yield func(Listed) bool) {
		for i := r.pageOfBlock(offset); i < r.spans.len(); i++ {
			page, next := r.spans.at(i), pageRef{first: key{shard: math.MaxUint32}, block: r.IndexOffset()}
			if i+1 < r.spans.len() {
				next = r.spans.at(i + 1)
			}
			if !yield(Listed{page.first.shard, next.first.shard, page.block, next.block}) {
				return
			}
		}
	}
}

// fewStreams are looked up in the filter first. With more, that may cost more than the pages that it spares.
const fewStreams = 4096

// SeekStreams returns a cursor over the spans of some streams, whose ids ascend. It reads only the pages that may hold them.
func (r *Reader) SeekStreams(blocks io.ReaderAt, ids []wire.ShardID) Cursor {
	if len(ids) <= fewStreams {
		ids = slices.DeleteFunc(slices.Clone(ids), func(id wire.ShardID) bool { return !r.MayHold(id) })
	}
	file := r.Seek(blocks, 0, 0)
	return &chosen{file, file, ids}
}

type chosen struct {
	Cursor
	file *FileCursor    // the same cursor
	ids  []wire.ShardID // those not yet passed
}

func (c *chosen) Next() bool {
	for file := c.file; len(c.ids) > 0; {
		if file.SkipTo(c.ids[0]); !file.Next() {
			return false
		}
		// The next stream is usually among the next few ids, so the search widens from there.
		near := 1
		for near < len(c.ids) && c.ids[near-1] < file.span.Shard {
			near *= 2
		}
		i, found := slices.BinarySearch(c.ids[:min(near, len(c.ids))], file.span.Shard)
		if c.ids = c.ids[i:]; found {
			return true
		}
	}
	return false
}
