package driftproof

import (
	"context"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// MaxSubjectBytes bounds a subject.
const MaxSubjectBytes = wire.MaxSubjectBytes

// Message is an event to be stored, with its subject. A subject says what the event is about, such as a parcel, and Read and Feed can
// select by it. It is UTF-8 with no control characters, and is empty for an event that has none.
type Message = struct {
	Subject string
	Data    []byte
}

// AppendMessages is Append for events with subjects.
func (l *Lease) AppendMessages(cursor []byte, messages ...Message) (Seq, error) {
	return l.append(&batch{cursor: cursor, messages: messages})
}

// SendMessages is Send for events with subjects.
func (l *Lease) SendMessages(ctx context.Context, cursor []byte, messages ...Message) error {
	return l.send(ctx, &batch{cursor: cursor, messages: messages}, nil)
}

// TrySendMessages is TrySend for events with subjects.
func (l *Lease) TrySendMessages(tag uint64, cursor []byte, messages ...Message) error {
	return l.trySend(tag, &batch{cursor: cursor, messages: messages})
}

// errSubjectIgnored ends a read of one subject that an earlier release has answered with every event.
var errSubjectIgnored = public(wire.AllowSubjects(0))

// CheckSubject returns an error that matches ErrInvalid if no event can have this subject. The empty one stands for none.
func CheckSubject(subject string) error {
	if err := wire.CheckSubject(subject); err != nil {
		return invalid(err)
	}
	return nil
}
