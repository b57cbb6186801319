package wire

// MaxCredit is more than the Go client ever has unanswered in one set.
const MaxCredit = 4 << 20

// Credit says how many bytes of appends to one set a connection may have unanswered. A client with none unanswered
// may always send one batch. It is coded as: set u8, bytes u32.
type Credit struct {
	Set   SetID
	Bytes int
}

// AppendTo appends the body of a Credit frame.
func (c Credit) AppendTo(b []byte) []byte {
	return le.AppendUint32(append(b, byte(c.Set)), uint32(c.Bytes))
}

// ParseCredit reads the body of a Credit frame.
func ParseCredit(body []byte) (Credit, error) {
	if len(body) < 5 {
		return Credit{}, garbled("a credit of %d bytes is cut short", len(body))
	}
	return Credit{Set: SetID(body[0]), Bytes: int(min(le.Uint32(body[1:]), MaxCredit))}, nil
}
