package run

import (
	"bytes"
	"io"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// counted counts the reads of a file.
type counted struct {
	io.ReaderAt
	reads int
}

func (c *counted) ReadAt(b []byte, offset int64) (int, error) {
	c.reads++
	return c.ReaderAt.ReadAt(b, offset)
}

func openSample(t *testing.T, streams int) ([]byte, *Reader, *counted) {
	list, ended := sample(streams)
	file, info := write(t, list, ended)
	source := &counted{ReaderAt: bytes.NewReader(file)}
	r, err := Open(info, source)
	if err != nil {
		t.Fatal(err)
	}
	source.reads = 0
	return file, r, source
}

func spansOf(t *testing.T, c Cursor) (spans []Span) {
	defer c.Close()
	for c.Next() {
		spans = append(spans, c.Span())
	}
	if c.Err() != nil {
		t.Fatal(c.Err())
	}
	return spans
}

func TestSeekStreamsGivesJustThoseAndReadsLittleElse(t *testing.T) {
	_, r, source := openSample(t, 20_000)
	all := spansOf(t, r.Seek(nil, 0, 0))
	for _, step := range []wire.ShardID{1, 2, 7, 1000, 9001, 100_000} {
		var ids []wire.ShardID
		for id := wire.ShardID(1); id < 70_000; id += step {
			ids = append(ids, id)
		}
		want := slices.DeleteFunc(slices.Clone(all), func(s Span) bool { return s.Shard%step != 1%step })
		source.reads = 0
		if got := spansOf(t, r.SeekStreams(nil, ids)); !slices.Equal(got, want) || source.reads > min(2*len(ids), r.spans.len()) {
			t.Errorf("%d streams gave %d of %d spans, in %d reads of %d pages", len(ids), len(got), len(want), source.reads, r.spans.len())
		}
	}
}

func TestARewriteCopiesTheBlocksThatLoseNothingAndASampleForeseesItsSize(t *testing.T) {
	file, r, _ := openSample(t, 20_000)
	sampled, err := r.Sample(64)
	if err != nil || len(sampled) != 64 {
		t.Fatalf("it gave %d of 64: %v", len(sampled), err)
	}
	for _, below := range []wire.ShardID{0, 32, 15_000, 45_000, 70_000} {
		first := func(id wire.ShardID) wire.Seq {
			if id < below {
				return math.MaxInt64
			}
			return 1
		}
		var copied, recoded bytes.Buffer
		info, err := r.WriteKept(t.Context(), &copied, bytes.NewReader(file), first, nil)
		if err != nil {
			t.Fatal(err)
		}
		spans := struct{ Cursor }{r.Seek(bytes.NewReader(file), 0, 0)} // which hides its blocks
		plain, err := Write(t.Context(), &recoded, Contents{Header: r.Header(), Spans: spans, Ended: r.Ended(), First: first})
		if err != nil {
			t.Fatal(err)
		}
		got, _, err := read(copied.Bytes(), info)
		if want, _, _ := read(recoded.Bytes(), plain); err != nil || info.Events != plain.Events || !reflect.DeepEqual(got, want) {
			t.Fatalf("below %d, it has %d pieces for %d, or other ones: %v", below, len(got), len(want), err)
		}
		rewritten, _ := Open(info, bytes.NewReader(copied.Bytes()))
		kept := rewritten.IndexOffset()
		if same := max(kept-2*blockTarget, 0); !bytes.Equal(copied.Bytes()[kept-same:kept], file[r.IndexOffset()-same:r.IndexOffset()]) {
			t.Errorf("below %d, the later blocks have other bytes", below)
		}
		left := len(slices.DeleteFunc(slices.Clone(sampled), func(e Sampled) bool { return e.Seq < first(e.Shard) }))
		if part := float64(kept) / float64(r.IndexOffset()); math.Abs(part-float64(left)/64) > 0.03 {
			t.Errorf("below %d, %.2f of the blocks is kept, and %d of 64 samples", below, part, left)
		}
	}
}

func TestARewriteCopiesNoDamagedBlock(t *testing.T) {
	file, r, _ := openSample(t, 100)
	file[10]++
	if _, err := r.WriteKept(t.Context(), io.Discard, bytes.NewReader(file), func(wire.ShardID) wire.Seq { return 1 }, nil); err == nil {
		t.Error("it wrote a run")
	}
}

// A run of version 1 may have no gap within a stream, and a jump over its pages must not look like one.
func TestAJumpWithinOneStreamIsNoGap(t *testing.T) {
	var list []piece
	for seq := range wire.Seq(200_000) { // every other event is trimmed, so that few bytes fill many pages
		p := piece{Span: Span{Shard: 1, First: seq + 1, End: seq + 2, LastIndex: 11, Trimmed: seq%2 == 0}}
		if !p.Trimmed {
			p.Bytes, p.events = 1, []Event{{Seq: p.First, Index: 11, Data: []byte{byte(seq)}}}
		}
		list = append(list, p)
	}
	file, info := write(t, list, nil)
	r, err := Open(info, bytes.NewReader(file))
	if err != nil || info.chained() || r.spans.len() < 16 {
		t.Fatalf("the run %v has too few pages, or a later version: %v", info, err)
	}
	if sampled, err := r.Sample(4); err != nil || len(sampled) != 4 {
		t.Errorf("the sample is %v: %v", sampled, err)
	}
	if spans := spansOf(t, r.SeekStreams(nil, []wire.ShardID{2})); len(spans) > 0 {
		t.Errorf("a stream that is not there has %v", spans)
	}
	c := r.Seek(nil, 0, 0)
	c.Next()
	c.SkipTo(2)
	if spans := spansOf(t, c); len(spans) > 0 {
		t.Errorf("%v follow the only stream", spans)
	}
}
