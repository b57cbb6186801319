package holder

import "github.com/driftproof/driftproof/internal/net/wire"

// AppendMessages is Append for events that may have subjects. The caller has checked the limits with wire.CheckMessages.
func (l *Lease) AppendMessages(tag uint64, cursor []byte, messages []wire.Message) error {
	if err := l.admit(cursor); err != nil {
		return err
	}
	c := l.session.core
	a := wire.Append{Seq: l.next, Count: uint32(len(messages)), Cursor: cursor}
	for _, m := range messages {
		a.Size += wire.SizeAbout(m.Subject, m.Data)
	}
	b := c.bind(l, tag, &a)
	for _, m := range messages {
		b.item = wire.AppendAbout(b.item, m.Subject, m.Data)
	}
	l.next += wire.Seq(a.Count)
	c.send(l)
	return nil
}
