package query

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
)

func TestAFewNotesGiveEveryEventsAge(t *testing.T) {
	const seconds = 24 * 3600
	var g growth
	for s := range seconds + 1 { // the event s comes in the second s
		g = g.with(time.Duration(s)*time.Second, []state.Partition{{First: 1, Next: wire.Seq(s + 1)}})
	}
	if len(g) > 200 {
		t.Errorf("a day takes %d notes", len(g))
	}
	for seq := 1; seq <= seconds; seq++ {
		got, want := g.age(0, wire.Seq(seq), seconds*time.Second), time.Duration(seconds-seq)*time.Second
		if got > want || got < want-want/ageParts {
			t.Fatalf("an event of %v has the age %v", want, got)
		}
	}
	if got := g.age(0, seconds+1, 2*seconds*time.Second); got != 0 {
		t.Errorf("an event that has yet to come has the age %v", got)
	}
}

func TestNotesFromBeforeAPauseDateNoEvent(t *testing.T) {
	n := inboxNotes{at: time.Minute, of: map[string]growth{"in": growth{}.with(time.Second, []state.Partition{{First: 1, Next: 1}})}}
	if n.get("in", 0, time.Minute+NoteInboxesEvery).beginsAfter(0, 1) {
		t.Error("an event that has come since the last look must be read for its age")
	}
	if !n.get("in", 0, 90*time.Second).beginsAfter(0, 1) {
		t.Error("an event that may have come half a minute ago is dated by the notes")
	}
}

func TestNotesOfAQuietInboxTakeLittleMemory(t *testing.T) {
	const seconds = 40
	var g growth
	partitions := make([]state.Partition, 4096)
	for s := range seconds {
		partitions[s*101].Next = 2
		g = g.with(time.Duration(s)*time.Second, partitions)
	}
	pieces := map[*[endsInAPiece]wire.Seq]bool{}
	for _, note := range g {
		for _, piece := range note.pieces {
			pieces[piece] = true
		}
	}
	if ends := len(pieces) * endsInAPiece; ends > 2*len(partitions) {
		t.Errorf("%d notes keep %d ends of %d partitions", len(g), ends, len(partitions))
	}
	for s := range seconds {
		if got, want := g.age(s*101, 1, seconds*time.Second), time.Duration(seconds-s)*time.Second; got > want || got < want-want/ageParts {
			t.Errorf("an event of %v has the age %v", want, got)
		} else if got := g.age(s*101+1, 1, seconds*time.Second); got != 0 {
			t.Errorf("an event that has yet to come has the age %v", got)
		}
	}
}
