// Package inbox has the rules of publishing that clients, doors and servers share. It is pure.
//
// A publish travels as a wire.Save to an inbox's first partition, with a part for each partition that it has events for. So doors
// and storage nodes treat it as they do a block's batch. The save's number is the producer's number for its first event, and its cursor
// is a Head. See journal/inboxes.md.
package inbox

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/varint"
)

// Token is that of every event in an inbox.
const Token wire.Token = 1

// MaxNumber bounds the number of a publish's first event.
const MaxNumber = wire.MaxSave - wire.MaxAppendEvents

// Producer is what stands for a producer's id in the log.
type Producer struct {
	// Birth is 0 for an id that a user chose. For an issued one it is one more than the count of producers that the inbox had
	// seen by then. The inbox can thus tell a new producer from one that it has forgotten, with no clock and no memory of it.
	Birth uint64
	Sum   uint64
}

const issuedPrefix = "issued-"

// IssueID returns the id of a new producer.
func IssueID(birth, random uint64) string {
	return fmt.Sprintf("%s%d-%016x", issuedPrefix, birth, random)
}

// ParseID reads a producer's id.
func ParseID(id string) (Producer, error) {
	p := Producer{Sum: xxhash.Sum64String(id)}
	if err := wire.CheckName(id); err != nil {
		return p, pb.Errorf(pb.Code_CODE_INVALID, "the producer's id is not valid: %v", err)
	}
	if rest, issued := strings.CutPrefix(id, issuedPrefix); issued {
		birth, random, _ := strings.Cut(rest, "-")
		p.Birth, _ = strconv.ParseUint(birth, 10, 64)
		if n, _ := strconv.ParseUint(random, 16, 64); p.Birth == 0 || id != IssueID(p.Birth, n) {
			return p, pb.Errorf(pb.Code_CODE_INVALID, "only the ids that an inbox issues start with %q, and %q is not one: copy it whole, or choose another", issuedPrefix, id)
		}
	}
	return p, nil
}

// Shape tells an inbox from one that has since taken its shards' ids.
func Shape(name string, partitions uint32) uint32 {
	return uint32(wire.Mix(xxhash.Sum64String(name), uint64(partitions)) >> 32)
}

// Head is what apply needs to decide a publish.
type Head struct {
	// Key is the id of the sender's API key. The append's secret, which is that key's binding, proves it.
	Key      uint64
	Producer Producer
	Shape    uint32
	// These are checksums of the publish's first and last event.
	FirstSum, LastSum uint32
	// These are coded only if the epoch is not 0, which needs version 6. Before is the sender's Mark.Sum, and Added is what
	// the publish adds to it.
	Epoch         uint32
	Before, Added uint64
	Opening       Opening
	// From version 8, a call that could have come without a mark says what it had before the publish, since its retry will begin there.
	Repeats Repeats
}

// Repeats are a sender's events that the inbox had already, with what they add to the running checksum.
type Repeats struct {
	Count uint32
	Added uint64
}

// repeatsBytes has a zero at the end, so that no Opening has such a length.
const repeatsBytes = 4 + 8 + 1

func (h *Head) appendTo(b []byte) []byte {
	b = binary.LittleEndian.AppendUint64(varint.Append(b, h.Key, h.Producer.Birth), h.Producer.Sum)
	for _, n := range [...]uint32{h.Shape, h.FirstSum, h.LastSum} {
		b = binary.LittleEndian.AppendUint32(b, n)
	}
	if le := binary.LittleEndian; h.Epoch != 0 {
		b = le.AppendUint64(le.AppendUint64(le.AppendUint32(b, h.Epoch), h.Before), h.Added)
		if b = append(b, h.Opening...); h.Repeats.Count > 0 {
			b = append(le.AppendUint64(le.AppendUint32(b, h.Repeats.Count), h.Repeats.Added), 0)
		}
	}
	return b
}

// ParseHead reads the cursor of a publish's save.
func ParseHead(b []byte) (_ Head, ok bool) {
	r := varint.Reader{Rest: b}
	fixed64 := func() uint64 { return uint64(r.Uint32()) | uint64(r.Uint32())<<32 }
	h := Head{Key: r.Next(), Producer: Producer{r.Next(), fixed64()}, Shape: r.Uint32(), FirstSum: r.Uint32(), LastSum: r.Uint32()}
	if len(r.Rest) > 0 {
		if h.Epoch, h.Before, h.Added = r.Uint32(), fixed64(), fixed64(); h.Epoch == 0 {
			return h, false
		}
	}
	if n := len(r.Rest) - repeatsBytes; n >= 0 && n%sumBytes == 0 {
		h.Repeats, r.Rest = Repeats{binary.LittleEndian.Uint32(r.Rest[n:]), binary.LittleEndian.Uint64(r.Rest[n+4:])}, r.Rest[:n]
		r.Bad = r.Bad || h.Repeats.Count == 0
	}
	h.Opening = Opening(r.Rest)
	return h, !r.Bad && len(h.Opening)%sumBytes == 0 && (h.Opening == "" || h.Producer.Birth == 0)
}

func sum(m wire.Message) uint32 { return uint32(wire.MessageSum(m)) }

// Coder codes the publishes of one producer.
type Coder struct {
	head       Head
	first      wire.ShardID
	partitions uint64
	items      []wire.Item
	save       []byte
	headRoom   [64]byte
}

// NewCoder takes what a server has said of the inbox to the key that will publish.
func NewCoder(to *pb.Inbox, from Producer) *Coder {
	return &Coder{head: Head{Key: to.GetKeyId(), Producer: from, Shape: to.GetShape(), Epoch: to.GetEpoch()}, first: wire.ShardID(to.GetFirstShard()), partitions: uint64(max(to.GetPartitions(), 1))}
}

// After has the publishes say that their call began at a number, with some repeats that have been compared.
func (c *Coder) After(number uint64, repeats []wire.Message) {
	c.head.Repeats = Repeats{uint32(len(repeats)), added(number, repeats)}
}

// Code returns a publish as one item of an Appends frame, in buf if it fits, and the mark after it.
// The messages have passed wire.CheckMessages.
func (c *Coder) Code(buf []byte, erasure wire.ErasureMark, at Mark, messages []wire.Message) (coded []byte, after Mark) {
	items := c.items[:0]
	for _, m := range messages {
		hash := c.head.Producer.Sum // a producer's events without a subject thus stay in order
		if m.Subject != "" {
			hash = xxhash.Sum64String(m.Subject)
		}
		items = append(items, wire.Item{Shard: int(hash % c.partitions), Data: m.Data, Subject: m.Subject})
	}
	slices.SortStableFunc(items, func(a, b wire.Item) int { return cmp.Compare(a.Shard, b.Shard) })
	c.head.FirstSum, c.head.LastSum = sum(messages[0]), sum(messages[len(messages)-1])
	c.head.Before, c.head.Added = at.Sum, added(at.Number, messages)
	if c.head.Producer.Birth == 0 {
		c.head.Opening = openingOf(at.Number, messages)
	}
	a := wire.Save{Number: at.Number, Cursor: c.head.appendTo(c.headRoom[:0])}.Head(c.save[:0], items)
	a.Shard, a.Token = c.first, Token
	const mostBeforeCursor = wire.MarkSize + 48
	coded = wire.AppendTagged(erasure.AppendTo(slices.Grow(buf[:0], mostBeforeCursor+len(a.Cursor)+int(a.Size))), 0, &a)
	for _, item := range items {
		coded = wire.AppendAbout(coded, item.Subject, item.Data)
	}
	clear(items)
	c.items, c.save = items, a.Cursor
	return coded, at.plus(len(messages), c.head.Added)
}
