package wire

import (
	"bytes"
	"slices"
	"testing"
)

func codedSave(s Save, items ...Item) (a Append, events []byte) {
	for _, item := range items {
		events = AppendEvent(events, item.Data)
	}
	return s.Head(nil, items), events
}

func TestADoorTakesOnlyASaveWhosePartsMatchItsEvents(t *testing.T) {
	save := Save{Number: 3, Next: 1, Cursor: []byte("c")}
	a, events := codedSave(save, Item{7, []byte("ab"), ""}, Item{7, nil, ""}, Item{5, []byte("c"), ""})
	got, err := a.Save()
	if parts := slices.Collect(got.Parts); err != nil || a.CheckEvents(events) != nil || got.Number != 3 || a.Events() != 3 || int(a.Size) != len(events) ||
		!slices.Equal(parts, []Part{{7, 2, 4}, {5, 1, 2}}) {
		t.Fatalf("got %+v with the parts %v: %v", got, parts, err)
	}
	for _, wrong := range [][]byte{events[:5], append(events, 0), {3, 'a', 'b', 'c', 1, 'd'}} {
		if a.CheckEvents(wrong) == nil {
			t.Errorf("it took the events %q", wrong)
		}
	}
	mib := Item{Data: make([]byte, MaxEventBytes)}
	for name, c := range map[string]struct {
		cursor []byte
		items  []Item
	}{
		"no cursor":       {nil, nil},
		"a long cursor":   {bytes.Repeat([]byte("c"), MaxCursorBytes+1), nil},
		"a large event":   {save.Cursor, []Item{{0, append(mib.Data, 0), ""}}},
		"too many bytes":  {save.Cursor, []Item{mib, mib, mib, mib, {1, save.Cursor, ""}}},
		"too many events": {save.Cursor, make([]Item, MaxAppendEvents+1)},
	} {
		if a, events := codedSave(Save{Number: 1, Cursor: c.cursor}, c.items...); a.CheckEvents(events) == nil || CheckSave(c.cursor, c.items) == nil {
			t.Errorf("a save with %s was taken", name)
		}
	}
}

func FuzzSave(f *testing.F) {
	a, events := codedSave(Save{Number: 1, Next: 1, Cursor: []byte("c")}, Item{1, []byte("a"), ""}, Item{2, []byte("b"), ""})
	f.Add(a.Cursor, events)
	f.Fuzz(func(t *testing.T, coded, events []byte) {
		a := Append{Seq: SaveSeq(1), Cursor: coded}
		if a.CheckEvents(events) != nil {
			return
		}
		s, _ := a.Save()
		count, size := 0, 0
		for p := range s.Parts {
			count, size = count+int(p.Count), size+int(p.Size)
		}
		if count != a.Events() || size != len(events) {
			t.Fatalf("the parts have %d events in %d bytes, and the save %d in %d", count, size, a.Events(), len(events))
		}
	})
}
