package inbox

import (
	"cmp"
	"fmt"

	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// Mark is where one sender stands among a producer's events.
type Mark struct {
	// Epoch is that of the history in which it began, or 0 if that is not known.
	Epoch uint32
	// Number is that of its next event, and Sum the running checksum of all earlier ones, or 0 if that is not known.
	Number, Sum uint64
}

// EmptySum is the running checksum of no events.
const EmptySum = 1

// Begin returns the mark of a sender that starts at a number.
func Begin(in *pb.Inbox, number uint64) Mark {
	return Mark{in.GetEpoch(), in.GetNext(), in.GetRunningSum()}.MovedTo(number)
}

// MovedTo returns the sender's mark at any number.
func (m Mark) MovedTo(number uint64) Mark {
	switch number {
	case 1:
		return Mark{m.Epoch, 1, EmptySum}
	case m.Number:
		return m
	}
	return Mark{Epoch: m.Epoch, Number: number}
}

// A Checkpoint is a number for which an inbox knows the running checksum of the earlier events. So a sender that knows none may begin there.
// It may also begin one event sooner, unless EventBefore, which is that event's checksum, is 0.
type Checkpoint struct {
	Number, Sum uint64
	EventBefore uint32
}

// earlierCheckpoints returns those below the inbox's next number: where the last call that stored events began, and where its new ones did.
func earlierCheckpoints(in *pb.Inbox) [2]Checkpoint {
	return [...]Checkpoint{{in.GetLastCall(), in.GetSumBeforeCall(), in.GetEventBeforeCall()}, {in.GetLastPublish(), in.GetSumBeforeLast(), in.GetEventBeforeLast()}}
}

// In returns the mark with its running checksum, if it has none and the inbox knows it. If the inbox has none at all, any serves
// from its next number on, since it takes the sender's.
func (m Mark) In(in *pb.Inbox) Mark {
	if m.Sum == 0 && m.Number == in.GetNext() {
		m.Sum = cmp.Or(in.GetRunningSum(), EmptySum)
	}
	for _, c := range earlierCheckpoints(in) {
		if m.Sum == 0 && m.Number == c.Number {
			m.Sum = c.Sum
		}
	}
	return m
}

// justBefore returns the checksum of the event at which a sender with no running checksum begins, if a checkpoint follows it, or else 0.
func (m Mark) justBefore(in *pb.Inbox) uint32 {
	for _, c := range earlierCheckpoints(in) {
		if m.Sum == 0 && m.Number+1 == c.Number && c.Sum != 0 {
			return c.EventBefore
		}
	}
	return 0
}

// IsStart reports whether a sender with no running checksum could begin with repeats at a number, by a checkpoint.
func IsStart(in *pb.Inbox, number uint64) bool {
	at := Mark{Number: number}
	return number+1 == in.GetNext() || at.In(in).Sum != 0 || at.justBefore(in) != 0
}

// added does not depend on where a sender cuts its publishes.
func added(number uint64, messages []wire.Message) (sum uint64) {
	for i, m := range messages {
		term := wire.Mix(wire.Mix(0, number+uint64(i)), wire.MessageSum(m))
		sum += term ^ term>>32 // or else the terms of two events that changed places could cancel out
	}
	return sum
}

// eventAdding returns the checksum of the one event that would add so much under a number.
func eventAdding(number, added uint64) uint32 {
	return uint32(wire.Unmix(wire.Mix(0, number), added^added>>32))
}

func (m Mark) plus(count int, added uint64) Mark {
	if m.Number += uint64(count); m.Sum != 0 {
		m.Sum += added
	}
	return m
}

// Differ reports whether two running checksums are both known, and stand for different events.
func Differ(a, b uint64) bool { return a != b && a != 0 && b != 0 }

const markFormat = "%x-%x-%x"

// String returns the form that the public API uses. It is empty before version 6, when a door may not understand it.
func (m Mark) String() string {
	if m.Epoch == 0 {
		return ""
	}
	return fmt.Sprintf(markFormat, m.Epoch, m.Number, m.Sum)
}

// ParseMark reads what String has returned.
func ParseMark(text string) (m Mark, _ error) {
	if _, _ = fmt.Sscanf(text, markFormat, &m.Epoch, &m.Number, &m.Sum); m.String() != text {
		return m, pb.Errorf(pb.Code_CODE_INVALID, "the mark is not one that a publish has returned: copy it whole, or leave it out")
	}
	return m, nil
}

// IsStopped reports whether a recovery has stopped a sender that began in an epoch. Several processes may number one source under a
// name, and after a recovery that source may have other events. A sender that names no epoch may be from before any recovery.
func (p Producer) IsStopped(began, present uint32) bool {
	return p.Birth == 0 && began != present && (began != 0 || present&epoch.Strict != 0)
}

// ErrNoEpoch refuses a sender that IsStopped because it names no epoch.
var ErrNoEpoch = conflict("the cluster has been recovered or restored, and nothing shows that this producer was opened after that: open it again, with a client of 0.6.0 or later. " +
	"Over HTTP or gRPC, send the `mark` that a call with no events and no number returns")

// Skip moves a sender past those of its next events that the inbox has already, or says why it will never take them. It confirms
// nothing: see Compared.
//
// The producer's first event, its Opening and its latest event are compared by themselves. All are compared together when a sender that knows its
// running checksum reaches the latest. That catches a process that uses an earlier one's id for other events.
func Skip(in *pb.Inbox, id Producer, at Mark, messages []wire.Message) (Mark, error) {
	next := in.GetNext()
	switch {
	case id.IsStopped(at.Epoch, in.GetEpoch()) && at.Epoch == 0:
		return at, ErrNoEpoch
	case id.IsStopped(at.Epoch, in.GetEpoch()):
		return at, conflict("the cluster has been recovered or restored since this producer was opened: open it again, and go on from its number %d", next)
	case at.Number > next:
		return at, conflict("the inbox expects this producer's number %d, and not %d: send its events in order, with no gap", next, at.Number)
	case at.Number < in.GetDoubted():
		return at, conflict("the inbox may have lost events, and cannot confirm that it has this producer's below number %d: go on from its number %d, "+
			"and publish any that are lost under a new id", in.GetDoubted(), next)
	}
	stored := messages[:min(next-at.Number, uint64(len(messages)))]
	another := func(number uint64) error {
		return conflict("this producer has already published another event as number %d: give new events a new id, or the numbers from %d on", number, next)
	}
	for _, known := range [...]struct {
		number uint64
		sum    uint32
	}{{1, in.GetFirstSum()}, {next - 1, in.GetLastSum()}} {
		if i := known.number - at.Number; i < uint64(len(stored)) && sum(stored[i]) != known.sum {
			return at, another(known.number)
		}
	}
	if number := Opening(in.GetOpening()).Mismatch(at.Number, openingOf(at.Number, stored)); number != 0 {
		return at, another(number)
	}
	if event := at.justBefore(in); event != 0 && len(stored) > 0 {
		if sum(stored[0]) != event {
			return at, another(at.Number)
		}
		at, stored = at.MovedTo(at.Number+1), stored[1:]
	}
	after := at.In(in).plus(len(stored), added(at.Number, stored))
	if after.Epoch = in.GetEpoch(); after.Number == next && Differ(after.Sum, in.GetRunningSum()) {
		return at, otherEvents(next-1, next)
	}
	return after.In(in), nil
}

// Compared reports whether all of a sender's events are confirmed, once Skip has moved it from one mark to another. If not, they are
// when it reaches the inbox's latest. The error is for repeats that can never be compared. See journal/uncompared-repeats.md.
func Compared(in *pb.Inbox, from, to Mark) (bool, error) {
	next, early := in.GetNext(), Opening(in.GetOpening()).End()
	switch {
	case to.Number <= early:
		return true, nil
	case from.In(in).Sum != 0, in.GetRunningSum() == 0: // version 7 doubts a producer that has none, unless a retry is all that it can send
		return to.Number == next, nil
	case from.justBefore(in) != 0:
		return to.Number == next || to.Number <= from.Number+1, nil
	case max(from.Number, early) >= min(to.Number, next-1):
		return true, nil
	}
	return false, conflict("the inbox has this producer's numbers below %d already, and cannot compare their events for a sender that starts at %d: "+
		"start at 1, or go on from %[1]d, or give new events a new id", next, from.Number)
}

// CheckStarts compares all of a sender's events at each number that it has just reached and from which a sender with no running checksum
// may start. A door needs that, since it keeps nothing between calls: the next call may come without its mark, and pass for such a start.
// It takes the messages that Skip has passed to reach the mark.
func CheckStarts(in *pb.Inbox, to Mark, passed []wire.Message) error {
	// own returns the sender's running checksum at a number that it has just reached, or else 0.
	own := func(number uint64) uint64 {
		if since := to.Number - number; to.Sum != 0 && number <= to.Number && since < uint64(len(passed)) {
			return to.Sum - added(number, passed[uint64(len(passed))-since:])
		}
		return 0
	}
	earlier, next := earlierCheckpoints(in), in.GetNext()
	for _, c := range [...]Checkpoint{earlier[0], earlier[1], {next, in.GetRunningSum(), in.GetLastSum()}} {
		if before := own(c.Number - 1); before != 0 && c.Sum != 0 && c.EventBefore != 0 && eventAdding(c.Number-1, c.Sum-before) != c.EventBefore {
			return otherEvents(c.Number-2, next)
		} else if Differ(own(c.Number), c.Sum) {
			return otherEvents(c.Number-1, next)
		}
	}
	return nil
}

func otherEvents(upTo, next uint64) error {
	return conflict("this producer has already published other events under some of its numbers up to %d: give new events a new id, or the numbers from %d on", upTo, next)
}

func conflict(format string, args ...any) error {
	return pb.Errorf(pb.Code_CODE_CONFLICT, format, args...)
}
