package run

import (
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/varint"
)

// Subject returns what the event is about, or nothing.
func (e *Event) Subject() []byte { return e.Data[:e.SubjectLen] }

// Payload returns the event's bytes without its subject.
func (e *Event) Payload() []byte { return e.Data[e.SubjectLen:] }

// IsAbout reports whether a reader of a subject wants the event. The empty subject stands for all events.
func (e *Event) IsAbout(subject string) bool { return subject == "" || string(e.Subject()) == subject }

// SizeWord returns the number that is coded for the event's size.
func (e *Event) SizeWord() uint64 { return wire.SizeWord(len(e.Data), e.SubjectLen) }

// TakeData gives the event the next bytes of r, as a SizeWord describes them.
func (e *Event) TakeData(r *varint.Reader, word uint64) {
	size, subjectLen := wire.SplitSize(word)
	if e.Data = r.Bytes(size); !r.Bad {
		e.SubjectLen = subjectLen
	}
}
