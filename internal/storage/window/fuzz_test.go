package window

import (
	"bytes"
	"cmp"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/varint"
)

type payload struct {
	shard wire.ShardID
	data  []byte
}

func samePayloads(a, b []payload) bool {
	return slices.EqualFunc(a, b, func(x, y payload) bool { return x.shard == y.shard && bytes.Equal(x.data, y.data) })
}

// bundleOf does with a client's frame what a door and apply do. The bits of refused say which appends do not count.
func bundleOf(frame []byte, refused uint64) (body []byte, v *pb.Verdict, counted []payload) {
	var builder wire.BundleBuilder
	v, last := &pb.Verdict{Index: 2, Name: []byte("name")}, map[wire.ShardID]wire.Seq{}
	count := func(id wire.ShardID, events []byte) {
		for data, _, rest, ok := wire.NextEvent(events); ok; data, _, rest, ok = wire.NextEvent(rest) {
			counted = append(counted, payload{id, data})
			last[id]++
		}
	}
	for place := uint32(0); ; place++ {
		var a wire.Append
		_, events, rest, err := wire.ParseTagged(frame, &a)
		if frame = rest; err != nil || a.CheckEvents(events) != nil {
			return builder.AppendStored(nil), v, counted
		}
		if !a.IsSave() {
			a.Seq = last[a.Shard] + 1
		}
		builder.Add(&a, events)
		if refused>>(place%64)&1 != 0 {
			v.Skipped = append(v.Skipped, place)
		} else if !a.IsSave() {
			count(a.Shard, events)
		} else if s, _ := a.Save(); s.HasParts() {
			v.Parts = varint.Append(v.Parts, uint64(place))
			for p := range s.Parts {
				v.Parts = varint.Append(v.Parts, uint64(p.Index), uint64(last[wire.ShardID(p.Index)]+1))
				count(wire.ShardID(p.Index), events[:p.Size])
				events = events[p.Size:]
			}
		}
	}
}

// FuzzClientFrame wants whatever a door takes from a client to come back unaltered, both in log order and sorted.
func FuzzClientFrame(f *testing.F) {
	event := wire.AppendEvent(nil, bytes.Repeat([]byte("scan "), 60))
	plain := append(wire.AppendTagged(nil, 1, &wire.Append{Shard: 7, Token: 3, Count: 1, Size: uint32(len(event)), Cursor: []byte("c")}), event...)
	head := wire.Save{Number: 1, Next: 1, Cursor: []byte("c")}.Head(nil, []wire.Item{{Shard: 7, Data: []byte("a")}, {Shard: 1 << 20}})
	save := wire.AppendEvent(wire.AppendEvent(wire.AppendTagged(nil, 2, &head), []byte("a")), nil)
	f.Add(slices.Concat(plain, save, plain, save, plain), uint64(0b110))
	f.Fuzz(func(t *testing.T, frame []byte, refused uint64) {
		body, v, want := bundleOf(frame, refused)
		load := func(*pb.Verdict, *[]byte) ([]byte, error) { return body, nil }
		var u Unpacked
		var got []payload
		err := u.Unpack(v, load)
		if err == nil {
			err = u.Events(func(wire.ShardID) bool { return true }, func(id wire.ShardID, e run.Event) bool {
				got = append(got, payload{id, e.Data})
				return true
			})
		}
		if err != nil || !samePayloads(got, want) {
			t.Fatalf("in log order: got %v, %v, want %v", got, err, want)
		}

		w := &Window{After: 1}
		w.Add(v)
		w.Index(&u.bundle, len(body))
		sorted, err := w.Sort(t.Context(), 1, 2, 0, load)
		if err != nil {
			t.Fatal(err)
		}
		defer sorted.Close()
		got = nil
		spans := sorted.Seek(0, 0)
		for spans.Next() {
			events, _ := spans.Events()
			for _, e := range events {
				got = append(got, payload{spans.Span().Shard, e.Data})
			}
			if found := w.Find(spans.Span().Shard, spans.Span().End-1, spans.Span().End); len(found) != 1 || found[0].First != 1 {
				t.Fatalf("the index has %v for the end of %+v", found, spans.Span())
			}
		}
		slices.SortStableFunc(want, func(a, b payload) int { return cmp.Compare(a.shard, b.shard) })
		if spans.Err() != nil || !samePayloads(got, want) {
			t.Fatalf("sorted: got %v, %v, want %v", got, spans.Err(), want)
		}
	})
}
