package driftproof

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"strconv"
	"strings"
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
}

// Appender is a *Block, for which T is Item, or a *Lease, for which T is []byte.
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
// item. COUNT alone is a cursor too, and is trusted. A "!" at the end says that the source was seen to lose items that
// were stored. Its history then proves nothing, and reading goes on only if it shows the last item again.
//
// A Source is for one goroutine. If the connection to the source breaks, return from the handler, so that the next
// grant makes these checks again.
type Source[T any] struct {
	to      Appender[T]
	origin  uint64
	history string // the checksum of the history that is being read
	due     uint64 // the first number that is not stored
	// rereading is set until the item before due has been read again, or found to be gone.
	rereading bool
	// What the latest cursor says. The first two are empty if it is a count alone.
	savedHistory, savedItem string
	doubted                 bool
}

// ResumeSource checks the grant's cursor against the source. Read from Source.Next on, and give each item to Source.Send.
// A reader that names its source can find a new one, so once it is open, ask the source again and call Source.Check.
//
// With no cursor, reading starts at the oldest item that is kept. It then sends a cursor for that place, as the
// Appender's Send does, so that a later grant notices if the source drops items before any is stored.
func ResumeSource[T any](to Appender[T], info SourceInfo) (*Source[T], error) {
	s := &Source[T]{to: to, origin: info.Origin, history: checksum([]byte(info.History)), due: max(info.First, info.Origin)}
	if len(to.Cursor()) == 0 {
		return s.placed()
	}
	fields := strings.Split(strings.TrimSpace(string(to.Cursor())), " ")
	count, err := strconv.ParseUint(fields[0], 10, 63)
	if err != nil || len(fields) != 1 && len(fields) != 3 {
		return nil, invalid(fmt.Errorf("the cursor %q is not a source's: it must be a number, alone or with two checksums", to.Cursor()))
	}
	if len(fields) == 3 {
		s.savedHistory = fields[1]
		s.savedItem, s.doubted = strings.CutSuffix(fields[2], doubtMark)
	}
	s.due = info.Origin + count
	s.rereading = count > 0 && info.First < s.due && s.due <= info.End
	if s.recreated() && (!s.rereading || !info.Copies) {
		return nil, errRecreated
	}
	if err := s.Check(info); err != nil {
		return nil, err
	}
	switch {
	case !s.rereading && s.doubted:
		return nil, errDoubted
	case !s.rereading && s.savedHistory == "":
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
	err := s.to.Send(ctx, s.cursor(due, item), events...)
	if err == nil {
		s.due, s.rereading, s.savedHistory, s.savedItem, s.doubted = due, false, s.history, item, false
	}
	return err
}

// doubt returns a refusal, and notes it in the cursor. Otherwise the evidence would go when the source drops its
// items up to the cursor, and a later grant would pass over those that have the reused numbers.
func (s *Source[T]) doubt(refusal error) error {
	if s.doubted || s.recreated() {
		return refusal
	}
	s.doubted = true
	if err := s.to.Send(context.Background(), s.cursor(s.due, cmp.Or(s.savedItem, noItem)+doubtMark)); err != nil {
		return errors.Join(refusal, err)
	}
	return refusal
}

var (
	errRecreated = fmt.Errorf("%w: it has been created again, and its numbers are those of other items", ErrSourceChanged)
	errDoubted   = fmt.Errorf("%w: it has lost items that were stored, and has dropped whatever got their numbers", ErrSourceChanged)
)

func (s *Source[T]) recreated() bool { return s.savedHistory != "" && s.savedHistory != s.history }

// Next returns the number of the item to read next. At first that is the last one stored, if the source still has it.
func (s *Source[T]) Next() uint64 {
	if s.rereading {
		return s.due - 1
	}
	return s.due
}

// Check compares the cursor with what the source says now. Call it after opening a reader and before sending any of
// its items, and when the source has been quiet for a while.
func (s *Source[T]) Check(info SourceInfo) error {
	switch changed := checksum([]byte(info.History)) != s.history; {
	case changed && s.savedHistory == "": // the next grant would trust the count in the new history
		return s.doubt(errRecreated)
	case changed:
		return errRecreated
	case info.End < s.due:
		return s.doubt(fmt.Errorf("%w: it has lost items that were stored, and will use the numbers %d to %d again", ErrSourceChanged, info.End, s.due-1))
	case info.First > s.due:
		return s.dropped(info.First)
	}
	return nil
}

func (s *Source[T]) dropped(next uint64) error {
	return fmt.Errorf("%w: it has dropped the items %d to %d, which were not yet stored", ErrSourceChanged, s.due, next-1)
}

// Send stores the events of the item with this number, as the Appender's Send does, unless they are stored already.
// The identity must tell the item from any other that could get its number: give its time of writing and its content.
// For an item that you do not want, give no events.
func (s *Source[T]) Send(ctx context.Context, number uint64, identity []byte, events ...T) error {
	item := checksum(identity)
	switch again := s.rereading && number == s.due-1; {
	case again && (s.savedItem == item || s.savedItem == ""):
		if s.savedHistory == s.history && !s.doubted {
			s.rereading = false
			return nil
		}
		events = nil // only the cursor's checksums are new
	case s.rereading && s.recreated():
		return errRecreated
	case again:
		return s.doubt(fmt.Errorf("%w: its item %d is not the one that was stored, so it has lost items and used their numbers again", ErrSourceChanged, number))
	case number < s.due:
		return fmt.Errorf("%w: it gave item %d where %d was due", ErrSourceChanged, number, s.due)
	case number > s.due:
		return s.dropped(number)
	case s.doubted:
		return errDoubted
	}
	return s.save(ctx, number+1, item, events...)
}

const doubtMark = "!"

// noItem stands in a cursor for the checksum of the last item, until there is one.
const noItem = "-"

func (s *Source[T]) cursor(due uint64, item string) []byte {
	return fmt.Appendf(nil, "%d %s %s", due-s.origin, s.history, item)
}

func checksum(data []byte) string {
	hash := fnv.New64a()
	hash.Write(data)
	return strconv.FormatUint(hash.Sum64(), 16)
}
