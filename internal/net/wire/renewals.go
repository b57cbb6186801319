package wire

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/driftproof/driftproof/internal/pb"
)

// Renewer is all that two renewals must share to have the same answer.
type Renewer struct{ Key, Secret, Opened, Have uint64 }

// CodedRenewal is one request of a KindRenewals entry. Its Number is 0 if it opens or closes a session.
type CodedRenewal struct {
	Renewer
	Number     uint64
	ByDatagram bool
	// Coded is a pb.Commands with only this request. Several, one after another, are one with them all.
	Coded []byte
}

// field is known by its wire type too, since decoding takes one of another type for an unknown field.
type field struct {
	number protowire.Number
	kind   protowire.Type
}

func fieldOf(m proto.Message, name protoreflect.Name) field {
	f := m.ProtoReflect().Descriptor().Fields().ByName(name)
	switch f.Kind() {
	case protoreflect.MessageKind:
		return field{f.Number(), protowire.BytesType}
	case protoreflect.Fixed64Kind:
		return field{f.Number(), protowire.Fixed64Type}
	default:
		return field{f.Number(), protowire.VarintType}
	}
}

var (
	keyField, renewField     = fieldOf(&pb.Request{}, "key_id"), fieldOf(&pb.Request{}, "renew")
	datagramField            = fieldOf(&pb.Request{}, "by_datagram")
	sessionField             = fieldOf(&pb.RenewRequest{}, "session")
	numberField, haveField   = fieldOf(&pb.RenewRequest{}, "number"), fieldOf(&pb.RenewRequest{}, "have")
	secretField, openedField = fieldOf(&pb.Session{}, "secret"), fieldOf(&pb.Session{}, "opened")
)

// ScanRenewals splits the body of an entry that a door has coded, or returns nil if it is garbled. A leader does
// this when it is short of time, and decoding would allocate for each request.
func ScanRenewals(body []byte) (requests []CodedRenewal) {
	for len(body) > 0 {
		_, kind, size := protowire.ConsumeField(body)
		if size < 0 || kind != protowire.BytesType {
			return nil
		}
		_, _, tag := protowire.ConsumeTag(body)
		request, _ := protowire.ConsumeBytes(body[tag:])
		renew := renewField.messageIn(request)
		session := sessionField.messageIn(renew)
		who := Renewer{keyField.numberIn(request), secretField.numberIn(session), openedField.numberIn(session), haveField.numberIn(renew)}
		requests, body = append(requests, CodedRenewal{who, numberField.numberIn(renew), datagramField.numberIn(request) != 0, body[:size]}), body[size:]
	}
	return requests
}

// AppendConnected appends the request as if it had come on a connection. Of a field that is coded twice, the last value counts.
func (r CodedRenewal) AppendConnected(b []byte) []byte {
	_, _, tag := protowire.ConsumeTag(r.Coded)
	request, _ := protowire.ConsumeBytes(r.Coded[tag:])
	b = protowire.AppendVarint(append(b, r.Coded[:tag]...), uint64(len(request)+protowire.SizeTag(datagramField.number)+1))
	return append(protowire.AppendTag(append(b, request...), datagramField.number, datagramField.kind), 0)
}

// valueIn returns the field's coded value, or nil.
func (f field) valueIn(message []byte) []byte {
	for len(message) > 0 {
		number, kind, size := protowire.ConsumeField(message)
		if size < 0 {
			break
		}
		if (field{number, kind}) == f {
			_, _, tag := protowire.ConsumeTag(message)
			return message[tag:size]
		}
		message = message[size:]
	}
	return nil
}

func (f field) messageIn(message []byte) []byte {
	inner, _ := protowire.ConsumeBytes(f.valueIn(message))
	return inner
}

func (f field) numberIn(message []byte) (n uint64) {
	if f.kind == protowire.Fixed64Type {
		n, _ = protowire.ConsumeFixed64(f.valueIn(message))
	} else {
		n, _ = protowire.ConsumeVarint(f.valueIn(message))
	}
	return n
}

// AwaitsCommit is a leader's early response to a renewal that it will answer later, when it answers others of the same entry.
// A door of release 0.5.0 passes it on, and its client then renews again.
var AwaitsCommit = pb.Failure(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the renewal has yet to be committed"))
