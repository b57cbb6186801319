package query

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/prefix"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage"
)

// position is where a feed is. It is coded field by field, with a CRC-32 after them, and fits in a cursor however many sets there are.
//
// A feed goes in rounds. Each takes one set after another from one log index to a later one. So the sets before Set
// are at To, those after it are at From, and only one needs a place of its own.
type position struct {
	positionHead
	// Between rounds both are zero, Set is 0, and the other sets are at At.After.
	From, To mark
	Set      wire.SetID
	At       place
	Pace     pace // version 2 lacks it
	positionTail
	// Epoch is that of the state which gave the position out. Version 5 has it, and is written only if it is not 0.
	Epoch uint64
}

// positionTail came with version 4, which is written only if there is a Lineage, and so once the cluster has version 4.
type positionTail struct {
	// Lineage stands for the log through the position's highest index.
	Lineage uint32
	// OwnPrefix says that the position's prefix is the one that its reader gave. See resumedPrefix.
	OwnPrefix bool
	Caution   caution
}

// highest returns the highest log index that the position refers to.
func (p *position) highest() uint64 { return max(p.Began, p.At.After, p.At.Through, p.To.Index) }

func (p *position) mark() *pb.LogMark {
	return &pb.LogMark{Epoch: p.Epoch, Index: p.highest(), Lineage: p.Lineage}
}

// fixes reports whether a set's event of some log index lies in the stretch that the position has begun in the order of streams. That
// order never changes. Beyond the stretch, which event comes next depends on what has been sealed or appended by then.
func (p *position) fixes(set wire.SetID, index uint64) bool {
	return set == p.Set && index <= p.At.Through
}

// passed reports whether the feed has had a stream's events below a number, of which the last is in a set at a log index.
func (p *position) passed(set wire.SetID, id wire.ShardID, before wire.Seq, index uint64) bool {
	switch {
	case set < p.Set:
		return index <= p.To.Index
	case set > p.Set && p.To.Index != 0:
		return index <= p.From.Index
	}
	return index <= p.At.After || p.fixes(set, index) && (id < p.At.Shard || id == p.At.Shard && before <= p.At.Seq)
}

// mark is a log index, and a service time that the feed has reached once it is there.
type mark struct {
	Index uint64
	Milli int64
}

// oldestMilli returns the service time that every set has reached.
func (p *position) oldestMilli() int64 {
	if p.To.Index == 0 {
		return p.At.Milli
	}
	return p.From.Milli
}

// oldestIndex returns the log index that every set has reached.
func (p *position) oldestIndex() uint64 {
	if p.To.Index == 0 {
		return p.At.After
	}
	return p.From.Index
}

// positionHead says which streams a position is for. The feed has passed over the events of all others.
type positionHead struct {
	Version uint8
	Cluster uint32 // the CRC-32 of its id
	// Began is the log index at which the feed began. Events that were trimmed before then are not reported as missed.
	// It is 0 for a share that a resize has made, whose streams each have that of their old share.
	Began  uint64
	Prefix [8]byte // see prefixSum
	// Share is InBlocks if the position is of version 1, or its feed asked for that version's split.
	Share storage.Share
}

// place is a pb.FeedPlace of a fixed size.
type place struct {
	After   uint64
	Milli   int64
	Through uint64
	Shard   wire.ShardID
	Seq     wire.Seq
}

// firstPosition is version 1, which has a place in set 0 and does not say which streams it is for.
type firstPosition struct {
	Version uint8
	Cluster uint32
	Place   place
	_       uint8 // whether the feed had delivered nothing
	Began   uint64
}

const positionVersion = 5

// omitted has, by version, the offsets of the bytes that are left out so that a position still fits in a cursor. They are 0.
// Version 4 has only the low byte of Set. Version 5 also lacks the high byte of each log index and service time.
var omitted = [positionVersion + 1][]int{4: {71, 72, 73}, 5: {12, 45, 53, 61, 69, 71, 72, 73, 81, 89, 97}}

const _ = uint8(sets.Max - 1)

func (p place) message() *pb.FeedPlace {
	return &pb.FeedPlace{After: p.After, Milli: p.Milli, Through: p.Through, Shard: uint32(p.Shard), Seq: uint64(p.Seq)}
}

func placeOf(p *pb.FeedPlace) place {
	return place{p.GetAfter(), p.GetMilli(), p.GetThrough(), wire.ShardID(p.GetShard()), wire.Seq(p.GetSeq())}
}

// newPosition returns a position that has no place yet.
func newPosition(cluster string, req *pb.FeedRequest) position {
	return position{positionHead: positionHead{Version: positionVersion, Cluster: clusterSum(cluster),
		Prefix: prefixSum(prefix.Parse(req.GetPrefix()), req.GetSubject()), Share: storage.Share{Number: req.GetPart(), Of: max(req.GetParts(), 1), InBlocks: req.GetBlockSplit()}}}
}

func (p *position) encode() []byte {
	b, _ := binary.Append(nil, binary.LittleEndian, p) // a value of a fixed size cannot fail
	if p.Epoch == 0 && p.Lineage == 0 {
		b[0] = 3
	} else if p.Epoch == 0 {
		b[0] = 4
	}
	b = b[:len(b)-lacking(b[0])]
	for _, at := range slices.Backward(omitted[b[0]]) {
		b = slices.Delete(b, at, at+1)
	}
	return binary.LittleEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
}

var errNoPosition = pb.Errorf(pb.Code_CODE_INVALID, "that is not a position that the feed gave out: pass one unchanged, or none")

// parsePosition reads a request's position. It binds one of version 1 to the request's streams. checkKept judges its cluster and its history.
func parsePosition(cluster string, req *pb.FeedRequest) (position, error) {
	want := newPosition(cluster, req)
	p := want
	switch err := p.read(req.GetPosition()); {
	case err != nil:
		return p, err
	case p.Prefix != want.Prefix:
		return p, pb.Errorf(pb.Code_CODE_INVALID,
			"the feed's position is for another prefix than %q or another subject, and would skip events: give those that it was saved with, or start a new feed", req.GetPrefix())
	case p.Share.InBlocks && want.Share.InBlocks && want.Share.Of == 1: // see checkSplit
		p.Share = want.Share
	case p.Share.Number != want.Share.Number || p.Share.Of != want.Share.Of:
		return p, pb.Errorf(pb.Code_CODE_INVALID,
			"the feed's position is for share %d of %d, and would skip events of share %d of %d: give the share that it was saved with, or start a new feed",
			p.Share.Number, p.Share.Of, want.Share.Number, want.Share.Of)
	}
	return p, nil
}

func (p *position) read(b []byte) error {
	switch size := len(b) - crc32.Size; {
	case size < 1 || binary.LittleEndian.Uint32(b[size:]) != crc32.ChecksumIEEE(b[:size]):
		return errNoPosition
	case b[0] < 1 || b[0] > positionVersion:
		return pb.Errorf(pb.Code_CODE_UNSUPPORTED_VERSION, "the feed's position has version %d, and this server reads versions 1 to %d", b[0], positionVersion)
	case !p.decode(b[:size]):
		return errNoPosition
	}
	return nil
}

// lacking returns how many bytes at the end of a position an earlier version does not have.
func lacking(version uint8) (n int) {
	for _, size := range []int{0, 0, binary.Size(pace{}), binary.Size(positionTail{}), binary.Size(position{}.Epoch)}[version:] {
		n += size
	}
	return n
}

func (p *position) decode(b []byte) bool {
	whole := func(b []byte, fields any) bool {
		n, err := binary.Decode(b, binary.LittleEndian, fields)
		return err == nil && n == len(b)
	}
	b = slices.Clone(b)
	for _, at := range omitted[b[0]] {
		b = slices.Insert(b, min(at, len(b)), 0)
	}
	if b[0] == 1 {
		var first firstPosition
		if !whole(b, &first) {
			return false
		}
		p.Cluster, p.Began, p.Share.InBlocks, p.At = first.Cluster, first.Began, true, first.Place
	} else if !whole(append(b, make([]byte, lacking(b[0]))...), p) {
		return false
	}
	if p.Version = positionVersion; p.Lineage == 0 && p.Epoch == 0 {
		p.positionTail = positionTail{}
	}
	if p.At.After < state.Origin || p.At.Through != 0 && p.At.Through <= p.At.After {
		return false
	}
	if p.To.Index == 0 {
		return p.Set == 0
	}
	return state.Origin <= p.From.Index && p.From.Index <= p.At.After && max(p.At.After, p.At.Through) <= p.To.Index
}
