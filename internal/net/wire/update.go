package wire

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/driftproof/driftproof/internal/pb"
)

var (
	updateField  = new(pb.Response).ProtoReflect().Descriptor().Fields().ByName("update").Number()
	changesField = new(pb.SessionUpdate).ProtoReflect().Descriptor().Fields().ByName("changes").Number()
)

// shortUpdateBytes is about the size of an update that ShortenUpdate has made.
const shortUpdateBytes = 1 << 10

// ShortenUpdate returns a copy of a coded response with only the first few changes of its session, or nil if it has no
// update. A door that has no room for the whole can so still confirm a renewal. The client asks for the rest, as after any page.
func ShortenUpdate(response []byte) (short []byte) {
	found := false
	if eachField(response, func(number protowire.Number, _, _ []byte) { found = found || number == updateField }); !found {
		return nil
	}
	eachField(response, func(number protowire.Number, whole, value []byte) {
		if number != updateField {
			short = append(short, whole...)
			return
		}
		var kept []byte
		update, _ := protowire.ConsumeBytes(value)
		eachField(update, func(number protowire.Number, whole, _ []byte) {
			if number != changesField || len(kept) < shortUpdateBytes {
				kept = append(kept, whole...)
			}
		})
		short = protowire.AppendBytes(protowire.AppendTag(short, number, protowire.BytesType), kept)
	})
	return short
}

func eachField(coded []byte, visit func(number protowire.Number, whole, value []byte)) {
	for len(coded) > 0 {
		number, _, size := protowire.ConsumeField(coded)
		if size < 0 {
			return
		}
		_, _, tag := protowire.ConsumeTag(coded)
		visit(number, coded[:size], coded[tag:size])
		coded = coded[size:]
	}
}
