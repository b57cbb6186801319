package wire

import "time"

const (
	// MaxCredit is the most that a door allows a client in one set.
	MaxCredit = 32 << 20
	// LongestPause is the most that a door asks a client to wait.
	LongestPause = time.Second
	// eventCost is what an event costs the servers, in bytes of payload, however small it is.
	eventCost = 32
)

// Cost is the measure of appends in all flow control, at the door and in the client.
func Cost(bytes, events int) int { return bytes + events*eventCost }

// Credit comes with each answer to appends. It is coded as: set u8, bytes u32, mark u64, and the pause in microseconds u32.
// Fields that are 0 are left off its end.
type Credit struct {
	Set SetID
	// Bytes is the Cost of the appends to that set which the client may have unanswered. With none unanswered it may always send one batch.
	Bytes int
	Mark  ErasureMark
	// Unless Pause is 0, the client's next appends to that set wait until all earlier ones are answered, and until this long after the answer.
	Pause time.Duration
}

// AppendTo appends the body of a Credit frame.
func (c Credit) AppendTo(b []byte) []byte {
	pause := uint32(c.Pause.Microseconds())
	if b = le.AppendUint32(append(b, byte(c.Set)), uint32(c.Bytes)); c.Mark != 0 || pause != 0 {
		b = le.AppendUint64(b, uint64(c.Mark))
	}
	if pause != 0 {
		b = le.AppendUint32(b, pause)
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
	if len(body) >= 17 {
		c.Pause = min(time.Duration(le.Uint32(body[13:]))*time.Microsecond, LongestPause)
	}
	return c, nil
}
