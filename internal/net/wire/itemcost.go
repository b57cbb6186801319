package wire

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/driftproof/driftproof/internal/pb"
)

// An item of a list takes two bytes on the wire and up to fifty times that in memory. So a client's request is weighed by
// its items before it is decoded, and counts with that weight in every queue. These are about the bytes that each takes.
const (
	messageCost = 96
	stringCost  = 32
	numberCost  = 8

	// MaxItemCost fits the longest lists of any request that is not an append, with room to spare.
	MaxItemCost = 2 << 20
)

// ItemCost returns the memory that a decoded request takes beyond its coded size.
func ItemCost(m proto.Message) (cost int) {
	switch m := m.(type) {
	case *pb.AppendRequest:
		return batchCost(m.GetEvents(), m.GetSubjects(), m.GetParts())
	case *pb.PublishRequest:
		return batchCost(m.GetEvents(), m.GetSubjects(), nil)
	case *pb.AppendManyRequest: // reflection would slow every append
		for _, b := range m.GetBatches() {
			cost += messageCost + batchCost(b.GetEvents(), b.GetSubjects(), b.GetParts())
		}
		return cost
	case *pb.AcquireRequest:
		return stringCost * len(m.GetShards())
	case *pb.ReleaseRequest:
		return messageCost*len(m.GetLeases()) + stringCost*len(m.GetWithdraw())
	case *pb.SettleRequest:
		return messageCost * len(m.GetLeases())
	case *pb.ChangeSetsRequest:
		return messageCost * len(m.GetNodes())
	case *pb.Request:
		return ItemCost(m.GetAcquire()) + ItemCost(m.GetRelease()) + ItemCost(m.GetSettle()) + ItemCost(m.GetChangeSets())
	}
	return 0
}

func batchCost(events [][]byte, subjects []string, parts []*pb.Part) int {
	cost := stringCost * (len(events) + len(subjects))
	for _, p := range parts {
		cost += messageCost + stringCost*(len(p.GetEvents())+len(p.GetSubjects()))
	}
	return cost
}

// CodedItemCost is ItemCost for a message that is still coded. It passes over what the decoder will refuse.
func CodedItemCost(data []byte, of protoreflect.MessageDescriptor) (cost int) {
	fields := of.Fields()
	for len(data) > 0 {
		number, kind, tag := protowire.ConsumeTag(data)
		if tag < 0 {
			break
		}
		size := protowire.ConsumeFieldValue(number, kind, data[tag:])
		if size < 0 {
			break
		}
		value := data[tag : tag+size]
		data = data[tag+size:]
		switch f := fields.ByNumber(number); {
		case f == nil:
		case f.Message() != nil && kind == protowire.BytesType:
			inner, _ := protowire.ConsumeBytes(value)
			cost += messageCost + CodedItemCost(inner, f.Message())
		case !f.IsList():
		case f.Kind() == protoreflect.StringKind || f.Kind() == protoreflect.BytesKind:
			cost += stringCost
		default:
			cost += numberCost * size // packed numbers take a byte or more each
		}
	}
	return cost
}

// JSONItemCost is at least the ItemCost of what a JSON text decodes to.
func JSONItemCost(text []byte) (cost int) {
	for i := 0; i < len(text); i++ {
		switch text[i] {
		case '{':
			cost += messageCost
		case '"':
			i = endOfString(text, i)
			if rest := bytes.TrimLeft(text[i+1:], " \t\r\n"); len(rest) > 0 && rest[0] != ':' {
				cost += stringCost
			}
		}
	}
	return cost
}

// endOfString returns the place of the quote that ends a string, or else of the text's last byte.
func endOfString(text []byte, start int) int {
	for at := start + 1; ; at++ {
		quote := bytes.IndexByte(text[at:], '"')
		if quote < 0 {
			return len(text) - 1
		}
		at += quote
		if escapes := at - len(bytes.TrimRight(text[:at], `\`)); escapes%2 == 0 {
			return at
		}
	}
}

// TooManyItems is the refusal of a request whose items cost more than the limit.
func TooManyItems(cost, limit int) error {
	return pb.Errorf(pb.Code_CODE_INVALID, "the request has too many items: they would take %d MiB of memory, and the limit is %d MiB: split it", (cost+1<<20-1)>>20, limit>>20)
}
