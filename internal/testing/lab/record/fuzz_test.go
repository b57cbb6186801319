package record

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
	"github.com/driftproof/driftproof/internal/testing/lab/source"
)

func smallSource(f *testing.F) *source.Source {
	s, err := scenario.Parse([]byte("duration = '2s'\nfleet = { machines = 1, workers = 1, shards = 4, lease = '2s' }\ntraffic = { rate = 100 }"))
	if err != nil {
		f.Fatal(err)
	}
	return source.New(s)
}

// trustingVisitor indexes with what it is given, as the checker does.
func trustingVisitor() Visitor {
	var leases [][outcomes]int
	var durations [Metrics]Histogram
	return Visitor{
		Grant:  func(Time, Grant) { leases = append(leases, [outcomes]int{}) },
		Answer: func(_ Time, a Answer) { leases[a.Lease][a.Outcome]++ },
		Held:   func(_ Time, l Lease, _ Time) { _ = leases[l] },
		End:    func(_ Time, l Lease, _ End) { _ = leases[l] },
		Note: func(_ Time, n Note) {
			if n.Durations != nil {
				durations[n.Durations.Metric].AddAll(n.Durations)
			}
		},
	}
}

var sampleNote = Note{Durations: &Durations{Metric: TailLag, Counts: [][2]int64{{3, 4}}, Max: 5}}

func FuzzRecord(f *testing.F) {
	w, err := CreateAt(f.TempDir(), 0, 1000)
	if err != nil {
		f.Fatal(err)
	}
	l := w.Grant(2000, Grant{Shard: 1, Token: 2, Next: 1, Cursor: []byte{0, 1}})
	w.Answer(3000, Answer{Lease: l, First: 1, Events: 3})
	w.Held(4000, l, 3500)
	w.End(5000, l, Lost)
	w.Note(6000, sampleNote)
	f.Add(bytes.Clone(w.data[headerBytes:w.length]))
	for _, bad := range []Durations{{Metric: Metrics}, {Counts: [][2]int64{{-1, 1}}}, {Counts: [][2]int64{{1 << 60, 1}}}} {
		from := w.length
		w.Note(6000, Note{Durations: &bad})
		f.Add(bytes.Clone(w.data[from:w.length]))
	}
	if err := w.Close(); err != nil {
		f.Fatal(err)
	}
	path := filepath.Join(f.TempDir(), "m"+extension)
	f.Fuzz(func(t *testing.T, entries []byte) {
		header, _ := binary.Append(nil, binary.NativeEndian, [headerWords]int64{wordMagic: magic, wordLength: headerBytes + int64(len(entries))})
		if err := os.WriteFile(path, append(header, entries...), 0o600); err != nil {
			t.Fatal(err)
		}
		_ = Scan(path, trustingVisitor())
	})
}

// The input is the columns themselves, since few changes to a file would get past gob and zstd.
func FuzzPackedRecord(f *testing.F) {
	src, between := smallSource(f), []byte("\xff|")
	p := packer{source: src}
	p.putLease(&packedLease{
		grant:   timed[Grant]{2000, Grant{Shard: 1, Token: 2, Next: 1}},
		answers: []timed[Answer]{{3000, Answer{First: 1, Events: 3}}, {9e9, Answer{First: 9, Events: 1}}},
		held:    []timed[Time]{{4000, 3500}},
		end:     timed[End]{9e9, Lost},
	})
	p.putNote(6000, sampleNote)
	f.Add(p.Leases, p.Notes, bytes.Join(p.Columns[:], between))
	f.Fuzz(func(_ *testing.T, leases, notes int, data []byte) {
		u := unpacker{packed: packed{Leases: leases, Notes: notes}, source: src}
		copy(u.Columns[:], bytes.Split(data, between))
		_ = u.scan(trustingVisitor())
	})
}
