package backup

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/disk"
	release "github.com/driftproof/driftproof/internal/version"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// spanList is a cursor over spans of stream 0, whose events are empty.
type spanList struct {
	spans []run.Span
	taken int
}

func (l *spanList) Next() bool     { l.taken++; return l.taken <= len(l.spans) }
func (l *spanList) Span() run.Span { return l.spans[l.taken-1] }
func (*spanList) Err() error       { return nil }
func (*spanList) Close()           {}

func (l *spanList) Events() (events []run.Event, _ error) {
	for seq := l.Span().First; seq < l.Span().End; seq++ {
		events = append(events, run.Event{Seq: seq, Token: 1, Index: l.Span().LastIndex})
	}
	return events, nil
}

// withRuns returns a backup whose state keeps events 5 to 40 of the stream "kept". A run is written as "1-9 (10-20)",
// where brackets mark a trimmed span. One of format version 1 begins with "v1:".
func withRuns(t *testing.T, v byte, runs []string, changes ...func(*Manifest)) *bytes.Reader {
	kept, err := os.ReadFile("../testing/operations/testdata/v2.backup")
	must(t, err)
	c, err := newScanner(bytes.NewReader(kept))
	must(t, err)
	manifest := c.Manifest
	for _, change := range changes {
		change(&manifest)
	}
	var file bytes.Buffer
	w, err := NewWriter(&file, manifest)
	must(t, err)
	must(t, c.scan(func(r record) (err error) {
		if r.kind == kindState {
			_, err = io.Copy(w, r.body)
		}
		return err
	}))
	for i, text := range runs {
		extent := run.Extent{After: uint64(i + 1), Through: uint64(i + 2), Digest: 1}
		if i == len(runs)-1 {
			extent.Through = c.Index
		}
		if rest, old := strings.CutPrefix(text, "v1:"); old {
			text, extent.Digest = rest, 0
		}
		spans := new(spanList)
		for _, word := range strings.Fields(text) {
			s := run.Span{LastIndex: extent.Through, Trimmed: word[0] == '(' || word[0] == '[', Gap: word[0] == '['}
			_, err = fmt.Sscanf(strings.Trim(word, "()[]"), "%d-%d", &s.First, &s.End)
			must(t, err)
			s.End++
			spans.spans = append(spans.spans, s)
		}
		must(t, w.Run(0, func(dst io.Writer) (run.Info, error) {
			return run.Write(t.Context(), dst, run.Contents{Header: run.Header{Extent: extent}, Spans: spans, Ended: func(func(wire.Range, error) bool) {}})
		}))
	}
	must(t, w.Finish())
	data := file.Bytes()[:file.Len()-sha256.Size]
	data[len(magic)] = v
	sum := sha256.Sum256(data)
	return bytes.NewReader(append(data, sum[:]...))
}

// unpacked returns the runs that a restore writes, in the notation of withRuns. Square brackets mark a gap.
func unpacked(t *testing.T, b *Backup) (runs []string) {
	folder := disk.NewMem(rand.New(rand.NewPCG(1, 1)))
	must(t, b.Unpack(folder, 1))
	for _, name := range slices.Sorted(slices.Values(folder.Files())) {
		info, _ := catalog.ParseFile(strings.TrimPrefix(name, catalog.Dir+"/"))
		data, err := disk.ReadFile(folder, name)
		must(t, err)
		r, err := run.Open(info.Info, bytes.NewReader(data))
		must(t, err)
		var words []string
		for c := r.Seek(nil, 0, 0); c.Next(); {
			word := fmt.Sprintf("%d-%d", c.Span().First, c.Span().End-1)
			if c.Span().Gap {
				word = "[" + word + "]"
			} else if c.Span().Trimmed {
				word = "(" + word + ")"
			}
			words = append(words, word)
		}
		runs = append(runs, strings.Join(words, " "))
	}
	return runs
}

func TestARestoreFitsTheRunsToEachOtherAndToTheState(t *testing.T) {
	for name, c := range map[string]struct {
		version    byte
		runs, want []string
		first      wire.Seq
		holes      int
		refused    bool
	}{
		"a sound backup":               {version, []string{"(1-4) 5-20", "21-40"}, []string{"(1-4) 5-20", "21-40"}, 5, 0, false},
		"a trim past the end":          {version, []string{"(1-4) 5-20", "(1-55)"}, []string{"", "(1-40)"}, 41, 0, false},
		"a trim of later events alone": {version, []string{"(1-4) 5-40", "(41-55)"}, []string{"(1-4) 5-40", ""}, 5, 0, false},
		"overlapping runs":             {2, []string{"(1-20)", "(1-30) 31-40"}, []string{"", "(1-30) 31-40"}, 31, 0, false},
		"a change of node":             {version, []string{"(1-35)", "(1-35)", "21-40"}, []string{"", "(1-20)", "(21-35) 36-40"}, 36, 0, false},
		"a released backup's hole":     {2, []string{"(1-4) 5-20", ""}, []string{"(1-4) 5-20", "[21-40]"}, 5, 1, true},
		"a hole at the end":            {version, []string{"(1-4) 5-20", ""}, []string{"(1-4) 5-20", "[21-40]"}, 5, 1, true},
		"holes in runs of format 1":    {version, []string{"v1:(1-4) 5-20", "v1:31-35", "v1:"}, []string{"(1-4) 5-20", "[21-30] 31-35", "[36-40]"}, 5, 2, true},
		"holes in the middle":          {version, []string{"(1-4) 7-20", "31-40", ""}, []string{"(1-6) 7-20", "[21-30] 31-40", ""}, 7, 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			b, err := Open(t.Context(), withRuns(t, c.version, c.runs))
			must(t, err)
			if err := b.Whole(); len(b.Holes) != c.holes || (err != nil) != c.refused {
				t.Fatalf("the holes are %v: %v", b.Holes, err)
			}
			if c.refused {
				if b.Unpack(disk.Dir(t.TempDir()), 1) == nil {
					t.Error("it was unpacked with its holes")
				}
				b.AcceptLoss()
			}
			if got := unpacked(t, b); !slices.Equal(got, c.want) || b.firstKept(0) != c.first {
				t.Errorf("got the runs %q from event %d on, and want %q from %d on", got, b.firstKept(0), c.want, c.first)
			}
		})
	}
}

// A state from before version 8 does not say which streams have gaps.
func TestARestoreTrustsNoSnapshotThatLiesInAGap(t *testing.T) {
	for last, includes := range map[string]uint64{"21-40": 7, "[21-24] 25-40": 7, "[21-30] 31-40": 0, "31-40": 0} {
		b, err := Open(t.Context(), withRuns(t, version, []string{"(1-4) 5-20", last}))
		must(t, err)
		b.State.BeginAt(release.Newest)
		for _, r := range []*pb.Request{
			{Body: &pb.Request_PutPool{PutPool: &pb.PoolSpec{Name: "in", Shards: 1, Inbox: &pb.InboxSpec{}}}},
			{Body: &pb.Request_Seek{Seek: &pb.SeekRequest{Name: string(b.State.AppendName(nil, 0)), To: &pb.SeekRequest_Cursor{Cursor: []byte("25 40 7" + inbox.SuffixOf("in"))}}}},
		} {
			var out state.Outcome
			if err := b.State.Apply(b.State.Stats().Index+1, wire.CommandsEntry(wire.KindCommands, 0, r), &out); err != nil || out.Responses[0].GetError() != nil {
				t.Fatal(err, out.Responses)
			}
		}
		b.Holes = nil
		must(t, b.findHoles())
		b.AcceptLoss()
		if b.NoteGaps(); b.State.SnapshotIncludes(0) != includes {
			t.Errorf("after the run %q, the snapshot includes %d events", last, b.State.SnapshotIncludes(0))
		}
	}
}

func TestABackupWithAnEventTooManyIsRefused(t *testing.T) {
	for _, runs := range [][]string{{"5-20", "20-40"}, {"5-20", "21-41"}, {"5-19", "21-41"}} {
		if _, err := Open(t.Context(), withRuns(t, version, runs)); !errors.Is(err, ErrDamaged) {
			t.Errorf("the runs %q gave %v", runs, err)
		}
	}
}
