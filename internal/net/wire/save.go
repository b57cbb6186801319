package wire

import (
	"errors"
	"math"

	"github.com/driftproof/driftproof/internal/varint"
)

// A Save stores a cursor and adds no event to its own stream. A block's save also has parts, which are
// events for the block's shards. It travels as one Append, so it has one head, one place in one bundle and
// one answer. That Append's Count is 0, its Seq is SaveSeq of the number, its events are those of the parts
// in order, and its Cursor is the coded Save, which is uvarints:
//
//	the count of events, next, sum, the cursor's size; the cursor; for each part its index, count and size
type Save struct {
	// Number counts a token's saves, from 1.
	Number uint64
	// Next is the stream's next number, which places the save among the token's appends.
	Next Seq
	// Sum tells a repeat from another save with its number. It is 0 from a client that never changes a batch.
	Sum    uint64
	Cursor []byte

	events uint64
	parts  []byte
}

// Item is one event for a shard of a block, which is named by its index in the pool.
type Item = struct {
	Shard   int
	Data    []byte
	Subject string
}

// Part is consecutive items for one shard. Size is that of their coded events.
type Part struct{ Index, Count, Size uint32 }

// MaxSave bounds a save's number.
const MaxSave = 1<<53 - 1

// SaveSeq is what stands for a save's number in its head and its ack. No event has such a number.
func SaveSeq(number uint64) Seq { return Seq(1<<62 | number) }

// CheckSave says which limit a save is past, if any.
func CheckSave(cursor []byte, items []Item) error {
	total := 0
	for _, e := range items {
		if err := checkEvent(e.Subject, len(e.Data)); err != nil {
			return err
		}
		total += len(e.Subject) + len(e.Data)
	}
	return checkSave(len(cursor), len(items), total)
}

func checkSave(cursor, events, total int) error {
	if cursor == 0 {
		return errors.New("a save needs a cursor, and so does every batch of a block")
	}
	return checkBatch(cursor, max(events, 1), total)
}

// Head returns the Append that carries the save and the items, less its secret, token and shard. Its Cursor is added to buf.
func (s Save) Head(buf []byte, items []Item) Append {
	a := Append{Seq: SaveSeq(s.Number)}
	a.Cursor = append(varint.Append(buf, uint64(len(items)), uint64(s.Next), s.Sum, uint64(len(s.Cursor))), s.Cursor...)
	for len(items) > 0 {
		p := Part{Index: uint32(items[0].Shard)}
		for ; len(items) > 0 && uint32(items[0].Shard) == p.Index; items = items[1:] {
			p.Count, p.Size = p.Count+1, p.Size+SizeAbout(items[0].Subject, items[0].Data)
		}
		a.Cursor, a.Size = varint.Append(a.Cursor, uint64(p.Index), uint64(p.Count), uint64(p.Size)), a.Size+p.Size
	}
	return a
}

// IsSave reports whether the append is a save.
func (a *Append) IsSave() bool { return a.Count == 0 }

// Events returns how many events the append brings, those of a save's parts included.
func (a *Append) Events() int {
	if !a.IsSave() {
		return int(a.Count)
	}
	r := varint.Reader{Rest: a.Cursor}
	return int(min(r.Next(), MaxAppendEvents))
}

// Save reads the save that the append carries, which points into a.Cursor.
func (a *Append) Save() (s Save, err error) {
	r := varint.Reader{Rest: a.Cursor}
	s.Number, s.events, s.Next, s.Sum = uint64(a.Seq-SaveSeq(0)), r.Next(), Seq(r.Next()), r.Next()
	s.Cursor = r.Bytes(r.Next())
	s.parts = r.Rest
	var events uint64
	for len(r.Rest) > 0 {
		index, count, size := r.Next(), r.Next(), r.Next()
		if events += count; index|count|size > math.MaxUint32 || count == 0 {
			return s, garbled("a part of a save is out of range")
		}
	}
	if r.Bad || events != s.events || s.Number == 0 || s.Number > MaxSave {
		return s, garbled("a save is cut short or out of range")
	}
	return s, checkSave(len(s.Cursor), int(events), 0)
}

// HasParts reports whether the save brings events.
func (s *Save) HasParts() bool { return len(s.parts) > 0 }

// Parts yields the save's parts in order.
func (s *Save) Parts(yield func(Part) bool) {
	for r := (varint.Reader{Rest: s.parts}); len(r.Rest) > 0; {
		if !yield(Part{uint32(r.Next()), uint32(r.Next()), uint32(r.Next())}) {
			return
		}
	}
}

// checkParts is CheckEvents for a save.
func (a *Append) checkParts(events []byte) error {
	s, err := a.Save()
	if err != nil {
		return err
	}
	total := 0
	for p := range s.Parts {
		if int(p.Size) > len(events) {
			return garbled("a part runs past the end of its save")
		}
		bytes, err := measure(events[:p.Size], p.Count)
		if err != nil {
			return err
		}
		total, events = total+bytes, events[p.Size:]
	}
	if len(events) > 0 {
		return garbled("a save has events that are in no part")
	}
	return checkSave(len(s.Cursor), int(s.events), total)
}
