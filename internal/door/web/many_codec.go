package web

import (
	"bytes"
	"math"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// binaryCodec is Connect's own, but for requests of many batches. The library allocates four times for each batch
// and once for each event, which is a third of what a gateway spends on them.
type binaryCodec struct{ decoding }

func (binaryCodec) Name() string { return "proto" }

func (c binaryCodec) Marshal(m any) ([]byte, error) { return c.MarshalAppend(nil, m) }

func (binaryCodec) MarshalAppend(b []byte, m any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(b, m.(proto.Message))
}

func (c binaryCodec) Unmarshal(data []byte, m any) error {
	req := m.(proto.Message)
	return c.admit(req, wire.CodedItemCost(data, req.ProtoReflect().Descriptor()), func() error { return decodeBinary(data, req) })
}

func decodeBinary(data []byte, m proto.Message) error {
	if req, ok := m.(*pb.AppendManyRequest); ok && parseMany(bytes.Clone(data), req) {
		return nil
	}
	return proto.Unmarshal(data, m)
}

// The tags of the fields of AppendManyRequest, Batch and Part, each of which is one byte.
const (
	sessionTag = 1<<3 | byte(protowire.BytesType)
	batchTag   = 2<<3 | byte(protowire.BytesType)

	shardTag   = 1<<3 | byte(protowire.VarintType)
	tokenTag   = 2<<3 | byte(protowire.VarintType)
	seqTag     = 3<<3 | byte(protowire.VarintType)
	eventTag   = 4<<3 | byte(protowire.BytesType)
	cursorTag  = 5<<3 | byte(protowire.BytesType)
	saveTag    = 6<<3 | byte(protowire.VarintType)
	partTag    = 7<<3 | byte(protowire.BytesType)
	subjectTag = 8<<3 | byte(protowire.BytesType)

	poolIndexTag   = 1<<3 | byte(protowire.VarintType)
	partEventTag   = 2<<3 | byte(protowire.BytesType)
	partSubjectTag = 3<<3 | byte(protowire.BytesType)
)

// nextField splits off a field that is a number or bytes. The tag is 0 if the field is cut short.
func nextField(b []byte) (tag byte, number uint64, value, rest []byte) {
	var n int
	if tag = b[0]; protowire.Type(tag&7) == protowire.VarintType {
		number, n = protowire.ConsumeVarint(b[1:])
	} else {
		value, n = protowire.ConsumeBytes(b[1:])
	}
	if n < 0 {
		return 0, 0, nil, nil
	}
	return tag, number, value, b[1+n:]
}

// parseMany fills req with parts of data. It leaves whatever is unusual or wrong to the library, by returning false.
func parseMany(data []byte, req *pb.AppendManyRequest) bool {
	count := 0
	for rest := data; len(rest) > 0; {
		var tag byte
		var value []byte
		switch tag, _, value, rest = nextField(rest); {
		case tag == batchTag:
			count++
		case tag == sessionTag && req.Session == nil:
			if req.Session = new(pb.Session); proto.Unmarshal(value, req.Session) != nil {
				return false
			}
		default:
			return false
		}
	}
	if count > maxBatches { // the library would take a hundred times the request's size for a million empty ones
		req.Batches = make([]*pb.Batch, maxBatches+1)
		return true
	}
	batches, shards, events := make([]pb.Batch, count), make([]uint32, count), make([][]byte, 0, count)
	req.Batches = make([]*pb.Batch, 0, count)
	var parts partParser
	for len(data) > 0 {
		var tag byte
		var fields []byte
		if tag, _, fields, data = nextField(data); tag != batchTag {
			continue
		}
		i, first := len(req.Batches), len(events)
		b := &batches[i]
		for len(fields) > 0 {
			var number uint64
			var value []byte
			switch tag, number, value, fields = nextField(fields); tag {
			case shardTag:
				shards[i], b.ShardId = uint32(number&math.MaxUint32), &shards[i]
			case tokenTag:
				b.Token = number
			case seqTag:
				b.Seq = number
			case eventTag:
				events = append(events, value)
			case subjectTag:
				if b.Subjects = append(b.Subjects, string(value)); !utf8.Valid(value) {
					return false
				}
			case cursorTag:
				b.Cursor = value
			case saveTag:
				b.Save = number
			case partTag:
				part := parts.parse(value)
				if part == nil {
					return false
				}
				b.Parts = append(b.Parts, part)
			default:
				return false
			}
		}
		b.Events, req.Batches = events[first:], append(req.Batches, b)
	}
	return true
}

// partParser allocates for many parts at once, since a block's batch often has one for each event.
type partParser struct {
	free []parsedPart
	made int
}

type parsedPart struct {
	pb.Part
	index uint32
	event [1][]byte
}

// parse returns nil for a part that is unusual or wrong.
func (p *partParser) parse(fields []byte) *pb.Part {
	if len(p.free) == 0 {
		p.free = make([]parsedPart, min(p.made+1, 256))
	}
	part := &p.free[0]
	p.free, p.made, part.Events = p.free[1:], p.made+1, part.event[:0]
	for len(fields) > 0 {
		tag, number, value, rest := nextField(fields)
		switch fields = rest; tag {
		case poolIndexTag:
			part.index, part.PoolIndex = uint32(number&math.MaxUint32), &part.index
		case partEventTag:
			part.Events = append(part.Events, value)
		case partSubjectTag:
			if part.Subjects = append(part.Subjects, string(value)); !utf8.Valid(value) {
				return nil
			}
		default:
			return nil
		}
	}
	return &part.Part
}
