package rebuilt

import (
	"encoding/binary"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// A mark is an event that no reader gets, and that a feed reports as missed. It goes from its bundle into the window's run.
// One with no payload stands for a lost event. One with a payload stands for a stream's trimmed events up to its own number.

// GoneToken is the token of a mark. No grant has it.
const GoneToken wire.Token = 0

func isGap(e Event) bool { return e.Token == GoneToken && len(e.Data) == 0 }

// markOf returns the mark for the last event of a trimmed span.
func markOf(span run.Span) Event {
	mark := Event{span.Shard, run.Event{Seq: span.End - 1, Token: GoneToken}}
	if !span.Gap {
		mark.Data = binary.AppendUvarint(nil, span.LastIndex-1)
	}
	return mark
}

// TrimmedAfter reports whether an event is a mark for trimmed ones. A feed is told of it in any stretch of the log above the index.
func TrimmedAfter(e run.Event) (index uint64, ok bool) {
	if e.Token != GoneToken {
		return 0, false
	}
	index, n := binary.Uvarint(e.Data)
	return index, n > 0
}

// MarkFinder lists a mark for trimmed events as a trimmed span. In a run's index it looks like an event.
type MarkFinder struct {
	// Reads says that the run's blocks can be read.
	Reads bool
	last  run.Span
}

// AppendSpan appends the cursor's span. A mark that follows an event of the same run stays a gap: a trim would delete that event.
func (f *MarkFinder) AppendSpan(spans []run.Span, c run.Cursor) []run.Span {
	span, last := c.Span(), f.last
	if f.last = span; !f.Reads || span.Trimmed || !last.Trimmed && last.Shard == span.Shard && last.End == span.First {
		return append(spans, span)
	}
	events, err := c.Events()
	if f.Reads = err == nil; f.Reads {
		if _, ok := TrimmedAfter(events[0]); ok {
			spans = append(spans, run.Span{Shard: span.Shard, First: span.First, End: span.First + 1, Trimmed: true})
			if span.First++; span.First == span.End {
				return spans
			}
		}
	}
	return append(spans, span)
}
