package store

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/store/catalog"
	"github.com/driftproof/driftproof/internal/wire"
)

// position is a place in the feed. It names no run, so it means the same on every server, however
// far each has merged. It is coded field by field, with a CRC-32 after it.
type position struct {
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
	// Fresh says that the feed began at the oldest kept event and has delivered nothing yet.
	Fresh bool
	// Began is the log index at which it stopped being fresh. What was trimmed by then, it never missed.
	Began uint64
}

const positionVersion = 1

func oldestPosition(cluster string) position {
	return position{Version: positionVersion, Cluster: crc32.ChecksumIEEE([]byte(cluster)), After: catalog.Origin, Fresh: true}
}

func (p *position) encode() []byte {
	b, _ := binary.Append(nil, binary.LittleEndian, p) // a fixed-size struct cannot fail
	return binary.LittleEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
}

func parsePosition(b []byte, cluster string) (p position, _ error) {
	n, err := binary.Decode(b, binary.LittleEndian, &p)
	switch {
	case err != nil, len(b) != n+4, binary.LittleEndian.Uint32(b[n:]) != crc32.ChecksumIEEE(b[:n]),
		p.After < catalog.Origin, p.Through != 0 && p.Through <= p.After:
		return p, pb.Errorf(pb.Code_CODE_INVALID, "that is not a position that the feed gave out: pass one unchanged, or none")
	case p.Version != positionVersion:
		return p, pb.Errorf(pb.Code_CODE_UNSUPPORTED_VERSION, "the feed's position has version %d, and this server reads version %d", p.Version, positionVersion)
	case p.Cluster != oldestPosition(cluster).Cluster:
		return p, pb.Errorf(pb.Code_CODE_WRONG_CLUSTER, "the feed's position comes from another cluster than %s: start the feed again", cluster)
	}
	return p, nil
}

// pass moves to the end of a log entry.
func (p *position) pass(index uint64, serviceMilli int64) {
	p.After, p.Milli, p.Through, p.Shard, p.Seq = index, max(p.Milli, serviceMilli), 0, 0, 0
}
