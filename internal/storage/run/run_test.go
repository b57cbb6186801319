package run

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/varint"
)

var update = flag.Bool("update", false, "write the sample run of the current format version, if there is none")

// piece is a span with its events.
type piece struct {
	Span
	events []Event
}

// pieces is a Cursor over a slice.
type pieces struct {
	list []piece
	next int
}

func (p *pieces) Next() bool               { p.next++; return p.next <= len(p.list) }
func (p *pieces) Span() Span               { return p.list[p.next-1].Span }
func (p *pieces) Events() ([]Event, error) { return p.list[p.next-1].events, nil }
func (p *pieces) Err() error               { return nil }
func (p *pieces) Close()                   {}

func each(ranges []wire.Range) iter.Seq2[wire.Range, error] {
	return func(yield func(wire.Range, error) bool) {
		for _, r := range ranges {
			if !yield(r, nil) {
				return
			}
		}
	}
}

var sampleHeader = Header{Extent{After: 10, Through: 1 << 40, Level: 1}, 5, 6}

// sample makes up the same streams each time. Every tenth is long, and every seventh begins trimmed.
func sample(streams int) (list []piece, ended []wire.Range) {
	random := rand.New(rand.NewPCG(1, 2))
	for i := range streams {
		shard, seq := wire.ShardID(3*i+1), wire.Seq(1+random.Uint64()>>(20+i%44))
		if i%7 == 0 {
			list = append(list, piece{Span: Span{Shard: shard, First: seq, End: seq + 9, LastIndex: 11, Trimmed: true}})
			seq += 9
		}
		for range 1 + 40*(1-min(i%10, 1)) {
			e := Event{Seq: seq, Token: wire.Token(random.Uint64() >> 11), UnixMilli: int64(random.Uint64()), Index: 11 + random.Uint64()>>25,
				ServiceMilli: int64(random.Uint64() >> 30), Data: bytes.Repeat(fmt.Append(nil, seq), int(random.Uint64()%20))}
			list = append(list, piece{Span{shard, seq, seq + 1, uint64(len(e.Data)), e.Index, false, false}, []Event{e}})
			seq++
		}
		ended = append(ended, wire.Range{Shard: shard, Token: 5, First: 1, End: seq}, wire.Range{Shard: shard, Token: 1 << 52, First: seq, End: seq + 1})
	}
	return list, ended
}

func write(t testing.TB, list []piece, ended []wire.Range) ([]byte, Info) {
	t.Helper()
	var file bytes.Buffer
	info, err := Write(t.Context(), &file, Contents{Header: sampleHeader, Spans: &pieces{list: list}, Ended: each(ended)})
	if err != nil {
		t.Fatal(err)
	}
	return file.Bytes(), info
}

// read returns a run's contents, with one piece for each event.
func read(file []byte, info Info) (list []piece, ended []wire.Range, _ error) {
	r, err := Open(info, bytes.NewReader(file))
	if err != nil {
		return nil, nil, err
	}
	c := r.Seek(bytes.NewReader(file), 0, 0)
	defer c.Close()
	for c.Next() {
		if c.Span().Trimmed {
			list = append(list, piece{Span: c.Span()})
			continue
		}
		events, err := c.Events()
		if err != nil {
			return nil, nil, err
		}
		for _, e := range events {
			e.Data = append([]byte{}, e.Data...)
			list = append(list, piece{Span{c.Span().Shard, e.Seq, e.Seq + 1, uint64(len(e.Data)), e.Index, false, false}, []Event{e}})
		}
	}
	for e, err := range r.Ended() {
		if err != nil {
			return nil, nil, err
		}
		ended = append(ended, e)
	}
	return list, ended, c.Err()
}

// infoOf returns the Info that a file's footer claims.
func infoOf(file []byte) Info {
	var f footer
	sum, _ := f.parse(file[len(file)-footerSize:])
	return Info{f.Extent, f.Events, int64(len(file)), sum}
}

func checkContents(t *testing.T, file []byte, streams int) {
	t.Helper()
	list, ended := sample(streams)
	if gotList, gotEnded, err := read(file, infoOf(file)); err != nil || !reflect.DeepEqual(gotList, list) || !slices.Equal(gotEnded, ended) {
		t.Fatalf("read %d of %d pieces and %d of %d ranges, or other ones: %v", len(gotList), len(list), len(gotEnded), len(ended), err)
	}
}

func TestARunReadsBack(t *testing.T) {
	for _, streams := range []int{0, 1, 5000} {
		list, ended := sample(streams)
		file, info := write(t, list, ended)
		if parsed, ok := ParseName(info.Name()); !ok || parsed != infoOf(file) {
			t.Errorf("the name %s parses as %+v, and the footer says %+v", info.Name(), parsed, infoOf(file))
		}
		checkContents(t, file, streams)
	}
}

func TestARunOfVersion1StillReads(t *testing.T) {
	file, err := os.ReadFile("testdata/v1.run")
	if err != nil {
		t.Fatal(err)
	}
	checkContents(t, file, 100)
}

func TestSeekAndLastEndedFindEveryKey(t *testing.T) {
	list, ended := sample(2000)
	file, info := write(t, list, ended)
	r, err := Open(info, bytes.NewReader(file))
	if err != nil || r.spans.len() < 3 || r.ended.len() < 3 {
		t.Fatalf("the sample should have several pages of each kind: %v", err)
	}
	for i, p := range list {
		c := r.Seek(nil, p.Shard, p.End-1)
		if !c.Next() || c.Span().Shard != p.Shard || c.Span().First >= p.End || c.Span().End < p.End {
			t.Fatalf("seeking the end of %+v gave %+v", p.Span, c.Span())
		}
		c.Close()
		if i+1 < len(list) && list[i+1].Shard != p.Shard {
			past, absent := r.Seek(nil, p.Shard, p.End), r.Seek(nil, p.Shard+1, 1)
			if !past.Next() || !absent.Next() || past.Span() != absent.Span() || !past.PassedEarlier() || absent.PassedEarlier() {
				t.Fatalf("seeking past %+v gave %+v and %+v", p.Span, past.Span(), absent.Span())
			}
		}
	}
	for i, e := range ended {
		var before wire.Range
		if i%2 == 1 {
			before = ended[i-1]
		}
		for token, want := range map[wire.Token]wire.Range{e.Token - 1: before, e.Token: e, e.Token + 1: e} {
			if got, err := r.LastEnded(e.Shard, token); err != nil || got != want {
				t.Fatalf("LastEnded(%d, %d) = %+v, %v; want %+v", e.Shard, token, got, err, want)
			}
		}
	}
}

func TestEveryChangedByteIsCaught(t *testing.T) {
	list, ended := sample(12)
	file, info := write(t, list, ended)
	for i := range file {
		file[i] ^= 0x10
		r, err := Open(info, bytes.NewReader(file))
		if err == nil {
			err = r.Verify(t.Context(), bytes.NewReader(file))
		}
		_, _, readErr := read(file, info)
		for _, err := range []error{err, readErr} {
			if _, ok := errors.AsType[*Error](err); !ok || !errors.Is(err, ErrDamaged) && !errors.Is(err, wire.ErrVersion) {
				t.Fatalf("a change at offset %d of %d gave %v", i, len(file), err)
			}
		}
		file[i] ^= 0x10
	}
}

func TestNumbersMustBeContiguous(t *testing.T) {
	at := func(shard wire.ShardID, seq wire.Seq) piece {
		return piece{Span{Shard: shard, First: seq, End: seq + 1, LastIndex: 11}, []Event{{Seq: seq, Index: 11}}}
	}
	for name, list := range map[string][]piece{"gap": {at(1, 1), at(1, 3)}, "repeat": {at(1, 1), at(1, 1)}, "zero": {at(0, 5), at(1, 0)}} {
		if _, err := Write(t.Context(), new(bytes.Buffer), Contents{Header: sampleHeader, Spans: &pieces{list: list}, Ended: each(nil)}); err == nil {
			t.Errorf("wrote a run with a %s", name)
		}
		c := Merge(&pieces{list: list[:1]}, &pieces{list: list[1:]})
		if c.Next(); c.Next() || c.Err() == nil {
			t.Errorf("merged runs with a %s between them", name)
		}
	}
}

// FuzzRun builds a run around the given bytes with every checksum right, so that they reach the parsers.
func FuzzRun(f *testing.F) {
	list, ended := sample(8)
	file, info := write(f, list, ended)
	r, _ := Open(info, bytes.NewReader(file))
	page, _ := r.readPage(nil, r.spans.at(0))
	ranges, _ := r.readPage(nil, r.ended.at(0))
	block, _ := decompress(nil, file[0], file[1:r.IndexOffset()])
	group := varint.Reader{Rest: page}
	group.Next()
	group.Uint32()
	f.Add(block, group.Rest, ranges, []byte{})
	f.Add([]byte{}, []byte{}, []byte{}, []byte(r.spans))

	f.Fuzz(func(t *testing.T, block, spans, ranges, extraRef []byte) {
		file := compress(nil, block, codecOf(len(block)%2 == 0, false))
		page := append(le.AppendUint32(varint.Append(nil, uint64(len(file))), checksum(file)), spans...)
		top := pageRef{size: uint32(len(page)), sum: checksum(page)}.appendTo(nil)
		top = append(top, extraRef[:len(extraRef)/pageRefSize*pageRefSize]...)
		top = pageRef{offset: int64(len(page)), size: uint32(len(ranges)), sum: checksum(ranges)}.appendTo(top)
		end := footer{Header: sampleHeader, IndexOffset: int64(len(file)), SpanPages: uint32(len(top)/pageRefSize - 1), EndedPages: 1, TopSum: checksum(top)}
		file, _ = end.appendTo(slices.Concat(file, page, ranges, top))

		list, _, err := read(file, infoOf(file))
		if _, ok := errors.AsType[*Error](err); err != nil && !ok {
			t.Fatalf("the error %v does not name the run", err)
		}
		for i := 1; i < len(list); i++ {
			if last := list[i-1]; !list[i].follows(last.Shard, last.End, false) {
				t.Fatal(list[i].cannotFollow(last.Shard, last.End))
			}
		}
		if r, err := Open(infoOf(file), bytes.NewReader(file)); err == nil {
			_ = r.Verify(t.Context(), bytes.NewReader(file))
			_, _ = r.LastEnded(4, 5)
		}
		if len(block) >= footerSize {
			_, _, _ = read(block, infoOf(block))
		}
	})
}

func TestALargeIndexWaitsInAScratchFile(t *testing.T) {
	var list []piece
	for shard := range wire.ShardID(500_000) {
		list = append(list, piece{Span: Span{Shard: shard, First: 1, End: 1 << 30, LastIndex: 11, Trimmed: true}})
	}
	events, ended := sample(10)
	events[len(events)-1].Shard = 1 << 30
	list = append(list, events[len(events)-1])
	want, wantInfo := write(t, list, ended)
	var got bytes.Buffer
	path := filepath.Join(t.TempDir(), "scratch")
	info, err := Write(t.Context(), &got, Contents{Header: sampleHeader, Spans: &pieces{list: list}, Ended: each(ended),
		Scratch: func() (Scratch, error) { return os.Create(path) }})
	if err != nil || info != wantInfo || !bytes.Equal(got.Bytes(), want) {
		t.Errorf("with a scratch file the run is %v (%v), and without it %v", info, err, wantInfo)
	}
	if scratch, err := os.Stat(path); err != nil || scratch.Size() < int64(len(want))-2*spillBytes {
		t.Errorf("too little of %d bytes went through the scratch file: %v", len(want), err)
	}
}

func TestARunIsKnownWithoutItsName(t *testing.T) {
	list, _ := sample(20)
	for _, digest := range []uint64{0, 7} {
		header := sampleHeader
		header.Digest = digest
		var file bytes.Buffer
		want, err := Write(t.Context(), &file, Contents{Header: header, Spans: &pieces{list: list}, Ended: each(nil)})
		if got, ok := Identify(file.Bytes()); err != nil || !ok || got != want {
			t.Errorf("the run %v was taken for %v: %v", want, got, err)
		}
		if got, ok := Identify(file.Bytes()[:file.Len()-1]); ok {
			t.Errorf("a broken run was taken for %v", got)
		}
	}
}
