package driftproof

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"regexp"
	"strconv"
	"strings"
	"sync"
)

// ErrSourceChanged means that going on from the cursor would skip items: the source has dropped some that were
// not yet stored, or has given their numbers to others.
var ErrSourceChanged = errors.New("the source no longer matches the cursor")

// SourceInfo is what a source says about one of its partitions.
type SourceInfo struct {
	// History changes when the partition is created again, as a topic's id or a stream's time of creation does.
	History string
	// Origin is the number of a new partition's first item: 0 in Kafka, and 1 in JetStream.
	Origin uint64
	// First is the number of the oldest item that is kept, and End that of the next to be written.
	First, End uint64
	// Copies lets reading go on in another history that has the last stored item at the same number, as a restored
	// stream has. Set it only if no writer can repeat an item's identity: JetStream's times are the server's, but Kafka's are not.
	Copies bool
	// NeverReuses lets reading go on although the last stored item was dropped while no worker ran, which is otherwise refused.
	// Set it only if the source never loses an item that it has shown, or items can be skipped. See journal/source-cursors.md.
	NeverReuses bool
}

// Appender is a *Block, for which T is Item, or a *Lease, for which T is []byte. Another type's Cursor
// must return the cursor that it has last sent, if a source is to be resumed twice.
type Appender[T any] interface {
	Cursor() []byte
	Send(ctx context.Context, cursor []byte, events ...T) error
}

// Source keeps the cursor of a source that numbers its items without gaps, and refuses to skip any.
//
// A number alone cannot do that, since a source uses its numbers again when it is created anew or loses its last
// writes. So the cursor also has checksums of the source's history and of the last item, and reading resumes at that
// item, which must not have changed. The history must be the same too, unless SourceInfo.Copies allows another.
//
// The cursor is the text "COUNT HISTORY ITEM", where COUNT is how many numbers lie between Origin and the next
// item. COUNT alone is a cursor too, and is trusted. A "~" at the end says that a holder saw the source drop all items
// up to the last, so that this need not be shown again. A "!" says that the source was seen not to fit the cursor, so that it must be.
//
// Calls take turns, and once one has returned ErrSourceChanged, all do. If the connection to the source breaks, return from
// the handler, or call Check before you read on.
type Source[T any] struct {
	mu      sync.Mutex
	refusal error

	to      Appender[T]
	origin  uint64
	history string // the checksum of the history that is being read
	due     uint64 // the first number that is not stored
	// unchecked is set until the item before due has been read again, or may be done without.
	unchecked bool
	// missed is set if the latest Check did not get that item, though the source had older ones.
	missed bool
	// What the latest cursor says. The first two are empty if it is a count alone.
	savedHistory, savedItem string
	mark                    string
	neverReuses             bool
	// A source that began with no cursor is starting until it stores an item. It may start at any that it had then, or just after them.
	starting         bool
	earliest, latest uint64
}

// ResumeSource checks the grant's latest cursor against the source. Read from Source.Next on, and give each item to Source.Send.
// A reader that names its source can find a new one, so once it is open, ask the source again and call Source.Check.
//
// With no cursor, reading starts at the oldest item that is kept. It then sends a cursor for that place, as the
// Appender's Send does, so that a later grant notices if the source drops items before any is stored.
func ResumeSource[T any](to Appender[T], info SourceInfo) (*Source[T], error) {
	s := &Source[T]{to: to, origin: info.Origin, history: checksum([]byte(info.History)), due: max(info.First, info.Origin), neverReuses: info.NeverReuses}
	cursor := to.Cursor()
	if grant, ok := to.(interface{ latestCursor() []byte }); ok {
		cursor = grant.latestCursor()
	}
	if len(cursor) == 0 {
		s.starting, s.earliest, s.latest = true, s.due, info.End
		return s.placed()
	}
	fields := cursorForm.FindStringSubmatch(strings.TrimSpace(string(cursor)))
	if fields == nil {
		return nil, invalid(fmt.Errorf("the cursor %q is not a source's: it must be a number, alone or with two checksums", cursor))
	}
	count, err := strconv.ParseUint(fields[1], 10, 63)
	if err != nil {
		return nil, invalid(fmt.Errorf("the count in the cursor %q is too large", cursor))
	}
	s.due, s.savedHistory, s.savedItem, s.mark = info.Origin+count, fields[2], fields[3], fields[4]
	s.unchecked = count > 0
	shown := s.unchecked && info.First < s.due && s.due <= info.End
	if s.recreated() && (!shown || !info.Copies) {
		return nil, errRecreated
	}
	if err := s.check(info, nil); err != nil {
		return nil, err
	}
	if !s.unchecked && s.savedHistory == "" {
		return s.placed()
	}
	return s, nil
}

// placed saves the cursor of a place that has no item before it, so that a later grant knows the source's history.
func (s *Source[T]) placed() (*Source[T], error) {
	if err := s.save(context.Background(), s.due, noItem); err != nil {
		return nil, err
	}
	return s, nil
}

func (s *Source[T]) save(ctx context.Context, due uint64, item string, events ...T) error {
	err := s.to.Send(ctx, s.cursor(due, s.history, item), events...)
	if err == nil {
		s.due, s.unchecked, s.missed, s.savedHistory, s.savedItem, s.mark = due, false, false, s.history, item, ""
		s.starting = s.starting && item == noItem
	}
	return err
}

// note saves the same cursor with a mark.
func (s *Source[T]) note(mark string) error {
	if s.mark == mark {
		return nil
	}
	err := s.to.Send(context.Background(), s.cursor(s.due, cmp.Or(s.savedHistory, s.history), cmp.Or(s.savedItem, noItem)+mark))
	if err == nil {
		s.mark = mark
	}
	return err
}

// doubt returns a refusal, and notes it in the cursor, so that it lasts even if the source then drops the evidence.
func (s *Source[T]) doubt(refusal error) error {
	return errors.Join(refusal, s.note(doubtMark))
}

var errRecreated = fmt.Errorf("%w: it has been created again, and its numbers are those of other items", ErrSourceChanged)

func (s *Source[T]) recreated() bool { return s.savedHistory != "" && s.savedHistory != s.history }

// Next returns the number of the item to read next. At first that is the last one stored, if the source still has it.
func (s *Source[T]) Next() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unchecked {
		return s.due - 1
	}
	return s.due
}

// inTurn makes a call, unless an earlier one was refused.
func (s *Source[T]) inTurn(call func() error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.refusal != nil {
		return s.refusal
	}
	err := call()
	if errors.Is(err, ErrSourceChanged) {
		s.refusal = err
	}
	return err
}

// Check compares the cursor with what the source says now. Call it every few seconds while the source is quiet: if that has
// dropped the last stored item, Check notes so in the cursor, without which the next grant would refuse to go on. Call it
// also before you send a reader's first item, or its first after a quiet time or a reconnect, since the source may have changed meanwhile.
//
// Only the last stored item shows whether numbers were used again, so Check may call identify with its number. That must read the item
// from the source anew, and return the identity that Send would get for it, or nil if it is gone. It must not call the Source.
func (s *Source[T]) Check(info SourceInfo, identify func(number uint64) (identity []byte, err error)) error {
	if identify == nil {
		return invalid(errors.New("checking a source takes a function that reads one of its items"))
	}
	return s.inTurn(func() error { return s.check(info, identify) })
}

func (s *Source[T]) check(info SourceInfo, identify func(uint64) ([]byte, error)) error {
	first, otherHistory := max(info.First, s.origin), checksum([]byte(info.History)) != s.history
	switch {
	case otherHistory && s.savedHistory == "": // the next grant would trust the count, whatever items it then finds
		return s.doubt(errRecreated)
	case otherHistory:
		return errRecreated
	case info.End < s.due:
		return s.doubt(fmt.Errorf("%w: it ends before item %d, which was stored, so it has lost items or an outdated server has answered", ErrSourceChanged, s.due-1))
	case first > s.due && s.starting && first <= s.latest:
		return s.save(context.Background(), first, noItem)
	case first > s.due:
		return s.dropped(first)
	case first < s.due && (s.mark == agedMark || s.savedItem == noItem && s.mark == ""):
		return s.doubt(fmt.Errorf("%w: it has the item %d, which it had dropped, so it has gone back or an outdated server has answered", ErrSourceChanged, first))
	case s.unchecked && first == s.due:
		return s.doWithoutLast()
	case s.unchecked || !s.knowsLast():
		return nil
	case first == s.due:
		return s.note(agedMark)
	}
	s.missed = true
	identity, err := identify(s.due - 1)
	if err != nil || identity == nil {
		return err
	}
	s.missed = false
	return s.compareLast(context.Background(), checksum(identity))
}

func (s *Source[T]) knowsLast() bool { return s.savedItem != "" && s.savedItem != noItem }

// doWithoutLast is for a source that no longer has the last stored item. One that has lost it, used its number again
// and then dropped that item looks the same.
func (s *Source[T]) doWithoutLast() error {
	switch {
	case s.recreated():
		return errRecreated
	case s.mark == doubtMark:
		return fmt.Errorf("%w: it was seen to have lost items, and has dropped whatever got their numbers. If only an outdated server had answered, set the cursor to %d with `driftproof pool seek`",
			ErrSourceChanged, s.due-s.origin)
	case s.mark == "" && s.knowsLast() && !s.neverReuses:
		return fmt.Errorf("%w: it dropped the last stored item before older ones or while no worker looked, so it may have used numbers again. If it has not, set the cursor to %d with `driftproof pool seek`",
			ErrSourceChanged, s.due-s.origin)
	}
	s.unchecked = false
	return nil
}

func (s *Source[T]) dropped(next uint64) error {
	return fmt.Errorf("%w: it has dropped the items %d to %d, which were not yet stored", ErrSourceChanged, s.due, next-1)
}

// Send stores the events of the item with this number, as the Appender's Send does, unless they are stored already.
// The identity must tell the item from any other that could get its number: give its time of writing and its content.
// For an item that you do not want, give no events.
func (s *Source[T]) Send(ctx context.Context, number uint64, identity []byte, events ...T) error {
	return s.inTurn(func() error { return s.send(ctx, number, checksum(identity), events) })
}

func (s *Source[T]) send(ctx context.Context, number uint64, item string, events []T) error {
	switch {
	case s.starting && s.earliest <= number && number <= s.due: // the reader got it before it was dropped
	case s.unchecked && number == s.due-1:
		return s.compareLast(ctx, item)
	case s.unchecked && s.recreated():
		return errRecreated
	case number < s.due:
		return s.doubt(fmt.Errorf("%w: it gave item %d where %d was due", ErrSourceChanged, number, s.due))
	case number > s.due:
		return s.dropped(number)
	case s.unchecked || s.missed:
		if err := s.doWithoutLast(); err != nil {
			return err
		}
	}
	return s.save(ctx, number+1, item, events...)
}

func (s *Source[T]) compareLast(ctx context.Context, item string) error {
	switch same := s.savedItem == item; {
	case same && !s.recreated() && s.mark != doubtMark:
		s.unchecked = false
		return nil
	case same || s.savedItem == "":
		return s.save(ctx, s.due, item) // only the cursor's checksums are new
	case s.recreated():
		return errRecreated
	}
	return s.doubt(fmt.Errorf("%w: its item %d is not the one that was stored, so it has lost items and used their numbers again", ErrSourceChanged, s.due-1))
}

const (
	doubtMark, agedMark = "!", "~"
	// noItem stands in a cursor for the checksum of the last item, until there is one.
	noItem = "-"
)

var cursorForm = regexp.MustCompile(`^([0-9]+)(?: ([0-9a-f]+) ([0-9a-f]+|-)([!~]?))?$`)

func (s *Source[T]) cursor(due uint64, history, item string) []byte {
	return fmt.Appendf(nil, "%d %s %s", due-s.origin, history, item)
}

func checksum(data []byte) string {
	hash := fnv.New64a()
	hash.Write(data)
	return strconv.FormatUint(hash.Sum64(), 16)
}
