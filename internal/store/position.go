package store

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/store/catalog"
	"github.com/driftproof/driftproof/internal/wire"
)

// position is a place in the feed. It is coded field by field, with a CRC-32 after it.
// Version 1 is a place alone, and version 2 has the binding too.
type position struct {
	place
	binding
}

// place names no run, so it means the same on every server, however far each has merged.
type place struct {
	Version uint8
	Cluster uint32 // the CRC-32 of its id
	// Every event through log index After has been passed. Milli is about the service time there.
	After uint64
	Milli int64
	// If Through is not zero, the events from there through this index are being passed in the order
	// of (stream, number), and those before event Seq of stream Shard have been.
	Through uint64
	Shard   wire.ShardID
	Seq     wire.Seq
	_       uint8 // in version 1, whether the feed had delivered nothing
	// Began is the log index at which the feed began. What was trimmed by then, it never missed.
	Began uint64
}

// binding says which streams a place is for. The feed has passed over the events of all others.
type binding struct {
	Prefix        [8]byte // the start of its SHA-256
	Share, Shares uint32
	// InBlocks says that the position descends from one of version 1, and so keeps that version's split.
	InBlocks bool
}

const positionVersion = 2

func oldestPosition(cluster string, s Selection) position {
	prefix := sha256.Sum256([]byte(s.Prefix))
	return position{
		place{Version: positionVersion, Cluster: crc32.ChecksumIEEE([]byte(cluster)), After: catalog.Origin},
		binding{Prefix: [8]byte(prefix[:]), Share: s.Share, Shares: max(s.Shares, 1)},
	}
}

func (p *position) encode() []byte {
	b, _ := binary.Append(nil, binary.LittleEndian, p) // a fixed-size struct cannot fail
	return binary.LittleEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
}

var errNoPosition = pb.Errorf(pb.Code_CODE_INVALID, "that is not a position that the feed gave out: pass one unchanged, or none")

// parsePosition binds a position of version 1, which does not say what it was for, to the selection.
func parsePosition(b []byte, cluster string, s Selection) (position, error) {
	want := oldestPosition(cluster, s)
	p, size := want, len(b)-crc32.Size
	if size < 1 || binary.LittleEndian.Uint32(b[size:]) != crc32.ChecksumIEEE(b[:size]) {
		return p, errNoPosition
	}
	var fields any
	switch b[0] {
	case 1:
		fields, p.InBlocks = &p.place, true
	case positionVersion:
		fields = &p
	default:
		return p, pb.Errorf(pb.Code_CODE_UNSUPPORTED_VERSION, "the feed's position has version %d, and this server reads versions 1 to %d", b[0], positionVersion)
	}
	n, err := binary.Decode(b[:size], binary.LittleEndian, fields)
	switch {
	case err != nil, n != size, p.After < catalog.Origin, p.Through != 0 && p.Through <= p.After:
		return p, errNoPosition
	case p.Cluster != want.Cluster:
		return p, pb.Errorf(pb.Code_CODE_WRONG_CLUSTER, "the feed's position comes from another cluster than %s: start the feed again", cluster)
	case p.Prefix != want.Prefix:
		return p, pb.Errorf(pb.Code_CODE_INVALID,
			"the feed's position is for another prefix than %q, and would skip events: give the prefix that it was saved with, or start a new feed", s.Prefix)
	case p.Share != want.Share || p.Shares != want.Shares:
		return p, pb.Errorf(pb.Code_CODE_INVALID,
			"the feed's position is for share %d of %d, and would skip events of share %d of %d: give the share that it was saved with, or start a new feed",
			p.Share, p.Shares, want.Share, want.Shares)
	}
	p.Version = positionVersion
	return p, nil
}

// pass moves to the end of a log entry.
func (p *position) pass(index uint64, serviceMilli int64) {
	p.After, p.Milli, p.Through, p.Shard, p.Seq = index, max(p.Milli, serviceMilli), 0, 0, 0
}
