package wire

const (
	// MaxCredit is the most that a door allows a client in one set.
	MaxCredit = 32 << 20
	// eventCost is what an event costs the servers, in bytes of payload, however small it is.
	eventCost = 32
)

// Cost is the measure of appends in all flow control, at the door and in the client.
func Cost(bytes, events int) int { return bytes + events*eventCost }

// Credit comes with each answer to appends. It is coded as: set u8, bytes u32, and the mark u64 unless that is 0.
type Credit struct {
	Set SetID
	// Bytes is the Cost of the appends to that set which the client may have unanswered. With none unanswered it may always send one batch.
	Bytes int
	Mark  ErasureMark
}

// AppendTo appends the body of a Credit frame.
func (c Credit) AppendTo(b []byte) []byte {
	if b = le.AppendUint32(append(b, byte(c.Set)), uint32(c.Bytes)); c.Mark != 0 {
		b = le.AppendUint64(b, uint64(c.Mark))
	}
	return b
}

// ParseCredit reads the body of a Credit frame.
func ParseCredit(body []byte) (Credit, error) {
	if len(body) < 5 {
		return Credit{}, garbled("a credit of %d bytes is cut short", len(body))
	}
	c := Credit{Set: SetID(body[0]), Bytes: int(min(le.Uint32(body[1:]), MaxCredit))}
	if len(body) >= 13 {
		c.Mark = ErasureMark(le.Uint64(body[5:]))
	}
	return c, nil
}
