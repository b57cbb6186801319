package client_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/driftproof/driftproof"
)

var (
	_ driftproof.Appender[driftproof.Item] = (*driftproof.Block)(nil)
	_ driftproof.Appender[[]byte]          = (*driftproof.Lease)(nil)
)

// letters is a stream whose events are letters.
type letters struct {
	cursor []byte
	stored string
	saves  int
	copies bool

	neverReuses bool
	atFirst     string // unless it is empty, what the source has until its reader is open
	reconnect   string // unless it is empty, what the source has when the reader at last checks it and reads on
}

func (l *letters) Cursor() []byte { return l.cursor }

func (l *letters) Send(_ context.Context, cursor []byte, events ...byte) error {
	l.cursor, l.stored = cursor, l.stored+string(events)
	l.saves++
	return nil
}

// read is one grant. The source's items are letters, numbered from origin, and a dot is one that it has dropped.
// Having read them, it checks the source again, which by then has the later items.
func (l *letters) read(history, items string, origin uint64, later ...string) error {
	info := func(items string) driftproof.SourceInfo {
		end := origin + uint64(len(items))
		first := end - uint64(len(strings.TrimLeft(items, ".")))
		return driftproof.SourceInfo{History: history, Origin: origin, First: first, End: end, Copies: l.copies, NeverReuses: l.neverReuses}
	}
	source, err := driftproof.ResumeSource(l, info(cmp.Or(l.atFirst, items)))
	if err != nil {
		return err
	}
	check := func(items string) error {
		return source.Check(info(items), func(n uint64) ([]byte, error) {
			if item := items[n-origin]; item != '.' {
				return []byte{item}, nil
			}
			return nil, nil
		})
	}
	readOn := func(items string) (err error) {
		for n := source.Next(); n < info(items).End && err == nil; n++ {
			if item := items[n-origin]; item != '.' {
				err = source.Send(context.Background(), n, []byte{item}, item)
			}
		}
		return err
	}
	if l.atFirst != "" {
		if err := check(items); err != nil {
			return err
		}
	}
	err = readOn(items)
	for _, items := range later {
		err = errors.Join(err, check(items))
	}
	if err == nil && l.reconnect != "" {
		if err = check(l.reconnect); err == nil {
			err = readOn(l.reconnect)
		}
	}
	return err
}

func noItem(uint64) ([]byte, error) { return nil, nil }

// The other clients follow the same stories.
func TestSourceStories(t *testing.T) {
	var stories map[string][]struct {
		History, Items, Then, Reconnect, Seek, Refusal, Stored, Cursor string

		Copies      bool
		NeverReuses bool   `json:"never_reuses"`
		AtFirst     string `json:"at_first"`
	}
	check(t, json.Unmarshal(must(os.ReadFile("../../../clients/conformance/testdata/sources.json"))(t), &stories))
	for name, steps := range stories {
		var l letters
		for _, step := range steps {
			if l.copies, l.neverReuses, l.atFirst, l.reconnect = step.Copies, step.NeverReuses, step.AtFirst, step.Reconnect; step.Seek != "" {
				l.cursor = []byte(step.Seek)
			}
			err := l.read(step.History, step.Items, 1, strings.Fields(step.Then)...)
			if (err == nil) != (step.Refusal == "") || !strings.Contains(fmt.Sprint(err), step.Refusal) || l.stored != step.Stored ||
				step.Cursor != "" && string(l.cursor) != step.Cursor {
				t.Errorf("%s: the step %+v gave %v, with %q stored and the cursor %q", name, step, err, l.stored, l.cursor)
			}
		}
	}
}

// A source grows, drops its oldest items and loses its newest at random. The cursor must pass no item that any grant could have seen.
func TestNoHistoryOfASourceMakesItsCursorSkip(t *testing.T) {
	for seed := range uint64(5000) {
		var l letters
		var items []byte
		random, first, next, seen := rand.New(rand.NewPCG(seed, 0)), 0, byte('0'), map[byte]bool{}
		change := func() string {
			for range random.IntN(4) {
				switch random.IntN(5) {
				case 0, 1:
					first += random.IntN(len(items) - first + 1)
				case 2:
					items = items[:random.IntN(len(items)+1)]
					first = min(first, len(items))
				default:
					items, next = append(items, next), next+1
				}
			}
			return strings.Repeat(".", first) + string(items[first:])
		}
		for range 12 {
			_ = l.read("", change(), 1) // a refusal is always safe
			for _, item := range items[first:] {
				seen[item] = true
			}
			skipped := false
			for _, item := range items {
				stored := strings.Count(l.stored, string(item))
				if stored > 1 || stored == 1 && skipped {
					t.Fatalf("seed %d: the source has had %q, and %q is stored", seed, items, l.stored)
				}
				skipped = skipped || seen[item] && stored == 0
			}
		}
	}
}

func TestASourceThatWasRefusedTakesNothingMore(t *testing.T) {
	var l letters
	source := must(driftproof.ResumeSource(&l, driftproof.SourceInfo{}))(t)
	check(t, source.Send(t.Context(), 0, nil, 'a'))
	wantError(t, source.Check(driftproof.SourceInfo{}, noItem), driftproof.ErrSourceChanged)
	wantError(t, source.Send(t.Context(), 1, nil, 'z'), driftproof.ErrSourceChanged)
}

func TestACheckThatCouldNotCompareLetsNothingFollow(t *testing.T) {
	var l letters
	source := must(driftproof.ResumeSource(&l, driftproof.SourceInfo{}))(t)
	check(t, source.Send(t.Context(), 0, []byte("a"), 'a'))
	wantError(t, source.Check(driftproof.SourceInfo{End: 2}, nil), driftproof.ErrInvalid)
	wantError(t, source.Check(driftproof.SourceInfo{End: 2}, func(uint64) ([]byte, error) { return nil, os.ErrClosed }), os.ErrClosed)
	wantError(t, source.Send(t.Context(), 1, nil, 'z'), driftproof.ErrSourceChanged)
}

func TestResumingAgainComparesTheLastItem(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	lease := must(cluster.Client(longLease).Acquire(ctx, "dock"))(t)
	for _, item := range []string{"stored", "reused"} {
		source := must(driftproof.ResumeSource(lease, driftproof.SourceInfo{End: 1}))(t)
		if err := source.Send(ctx, source.Next(), []byte(item), []byte(item)); errors.Is(err, driftproof.ErrSourceChanged) != (item == "reused") {
			t.Fatalf("the %s item gave %v", item, err)
		}
	}
}

func TestSourceResumesOrSaysWhyNot(t *testing.T) {
	for _, c := range []struct{ name, cursor, history, items, stored, reason string }{
		{name: "grown", items: "abcde", stored: "abcde"},
		{name: "stored items dropped", items: "...de", reason: "while no worker looked"},
		{name: "last stored item deleted", items: "ab.de", reason: "while no worker looked"},
		{name: "unstored items dropped", items: "....e", reason: "has dropped"},
		{name: "compacted", items: "abcd.f", stored: "abcd", reason: "has dropped"},
		{name: "tail lost", items: "a", reason: "has lost items"},
		{name: "tail lost and written again", items: "avwxy", reason: "is not the one"},
		{name: "created again", history: "new", items: "vwxyz", reason: "created again"},
		{name: "created again, and short", history: "new", items: "v", reason: "created again"},
		{name: "created again, and trimmed", history: "new", items: "...yz", reason: "created again"},
		{name: "created again, and compacted", history: "new", items: "vw.yz", reason: "created again"},
		{name: "a count alone", cursor: "3", items: "abcde", stored: "abcde"},
		{name: "a count alone, past the end", cursor: "3", items: "ab", reason: "has lost items"},
		{name: "a count alone, before the first", cursor: "3", items: "....e", reason: "has dropped"},
		{name: "moved to the start", cursor: "0", history: "new", items: "vw", stored: "abcvw"},
	} {
		t.Run(c.name, func(t *testing.T) {
			for variant := range uint64(4) {
				l, origin := letters{copies: variant >= 2}, variant%2
				if err := l.read("", "abc", origin); err != nil {
					t.Fatal(err)
				}
				if c.cursor != "" {
					l.cursor = []byte(c.cursor)
				}
				for range 2 { // the next grant must come to the same end
					err := l.read(c.history, c.items, origin)
					if c.reason == "" && err != nil || c.reason != "" && (!errors.Is(err, driftproof.ErrSourceChanged) || !strings.Contains(err.Error(), c.reason)) {
						t.Fatalf("got %v, and wanted %q", err, c.reason)
					}
					if want := max(c.stored, "abc"); l.stored != want {
						t.Fatalf("stored %q, and wanted %q", l.stored, want)
					}
				}
			}
		})
	}
}

func TestAnotherHistoryWithTheSameLastItemIsACopyOnlyIfTheCallerSaysSo(t *testing.T) {
	var l letters
	check(t, l.read("", "abc", 1))
	if err := l.read("new", "vwcyz", 1); !errors.Is(err, driftproof.ErrSourceChanged) || l.stored != "abc" {
		t.Fatalf("it stored %q, and gave %v", l.stored, err)
	}
	l.copies = true
	if check(t, l.read("new", "abcde", 1)); l.stored != "abcde" {
		t.Fatalf("%q is stored", l.stored)
	}
}

func TestACountAloneIsNotTrustedInASourceThatWasSeenToChange(t *testing.T) {
	l := letters{cursor: []byte("3"), copies: true}
	source, err := driftproof.ResumeSource(&l, driftproof.SourceInfo{End: 3})
	check(t, err)
	for _, err := range []error{source.Check(driftproof.SourceInfo{History: "new", End: 5}, noItem), l.read("new", "vwxyz", 0)} {
		if !errors.Is(err, driftproof.ErrSourceChanged) || l.stored != "" {
			t.Fatalf("it stored %q, and gave %v", l.stored, err)
		}
	}
}

func TestASourceThatHasStoredNothingStillNoticesDroppedItems(t *testing.T) {
	for origin := range uint64(2) {
		for _, atFirst := range []string{"", ".."} {
			var l letters
			if err := l.read("", atFirst, origin); err != nil {
				t.Fatal(err)
			}
			if err := l.read("", atFirst+".b", origin); !errors.Is(err, driftproof.ErrSourceChanged) || l.stored != "" {
				t.Errorf("it stored %q, and gave %v", l.stored, err)
			}
			if err := l.read("", atFirst+"ab", origin); err != nil || l.stored != "ab" {
				t.Errorf("with nothing dropped it stored %q, and gave %v", l.stored, err)
			}
		}
	}
}

func TestACountAloneGainsItsChecksumsWithNoNewItem(t *testing.T) {
	l := letters{cursor: []byte("3")}
	for range 2 {
		if err := l.read("", "abc", 1); err != nil || l.stored != "" || l.saves != 1 {
			t.Fatalf("%+v, %v", l, err)
		}
	}
	if err := l.read("", "awxyz", 1); !errors.Is(err, driftproof.ErrSourceChanged) {
		t.Fatal(err)
	}
}

// Retention takes the evidence away, item by item, while one grant after another fails.
func TestASourceThatWasSeenToLoseItemsStaysRefused(t *testing.T) {
	for _, seen := range []string{"a", "avwxy"} {
		for _, later := range []string{"...xy", "av.xy"} {
			var l letters
			check(t, l.read("", "abc", 1))
			for _, items := range []string{seen, seen, later, later} {
				if err := l.read("", items, 1); !errors.Is(err, driftproof.ErrSourceChanged) || l.stored != "abc" {
					t.Fatalf("after %q, %q gave %v, and %q is stored", seen, items, err, l.stored)
				}
			}
			// The source is put right, and then drops what was stored.
			check(t, l.read("", "abc", 1, "..."))
			if check(t, l.read("", "...d", 1)); l.stored != "abcd" {
				t.Fatalf("%q is stored", l.stored)
			}
		}
	}
}

func TestACountAloneGainsTheHistoryThoughItsItemIsGone(t *testing.T) {
	l := letters{cursor: []byte("3")}
	check(t, l.read("", "...", 1))
	if err := l.read("new", "vwxyz", 1); !errors.Is(err, driftproof.ErrSourceChanged) || l.stored != "" {
		t.Fatalf("it stored %q, and gave %v", l.stored, err)
	}
}

func TestSourceRefusesAnotherKindOfCursor(t *testing.T) {
	for _, cursor := range []string{"x", "-1", "3 a", "18446744073709551615"} {
		if err := (&letters{cursor: []byte(cursor)}).read("", "abc", 1); !errors.Is(err, driftproof.ErrInvalid) {
			t.Errorf("%q: %v", cursor, err)
		}
	}
}

// An operator can set any cursor. One that is accepted must resume at its count, and be accepted again by the next holder.
func FuzzSourceCursor(f *testing.F) {
	f.Add([]byte("2\n"), true)
	f.Add([]byte("2 af63dc4c8601ec8c af63df4c8601f1a5"), false)
	f.Fuzz(func(t *testing.T, cursor []byte, fromOne bool) {
		const items = "abcde"
		l, origin := letters{cursor: cursor}, uint64(0)
		if fromOne {
			origin = 1
		}
		if l.read("a", items, origin) != nil {
			return
		}
		var count int
		_, _ = fmt.Sscanf(strings.TrimSpace(string(cursor)), "%d", &count)
		if err := l.read("a", items, origin); err != nil || l.stored != items[count:] {
			t.Fatalf("after the cursor %q, %q was stored: %v", cursor, l.stored, err)
		}
	})
}
