package wire

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/pb"
)

// FuzzScanRenewals compares the scan with decoding, for whatever a door could make of a client's bytes.
func FuzzScanRenewals(f *testing.F) {
	f.Add(AppendMessage(nil, &pb.Commands{Requests: []*pb.Request{
		{KeyId: 3, ByDatagram: true, Body: &pb.Request_Renew{Renew: &pb.RenewRequest{Session: &pb.Session{Secret: 1 << 63, Opened: 5}, Number: 7, Heard: 6, Have: 9}}},
		{Body: &pb.Request_CloseSession{CloseSession: &pb.CloseSessionRequest{Session: &pb.Session{Secret: 1}}}},
		{Body: &pb.Request_Renew{Renew: &pb.RenewRequest{}}},
	}}))
	// The number comes with the wrong wire type, so decoding keeps it as an unknown field.
	odd := &pb.RenewRequest{Session: &pb.Session{Secret: 1}}
	odd.ProtoReflect().SetUnknown([]byte{byte(numberField.number)<<3 | 1, 9, 0, 0, 0, 0, 0, 0, 0})
	f.Add(AppendMessage(nil, &pb.Commands{Requests: []*pb.Request{{Body: &pb.Request_Renew{Renew: odd}}}}))
	f.Fuzz(func(t *testing.T, body []byte) {
		ScanRenewals(body)
		var sent pb.Commands
		if ParseMessage(body, &sent) != nil {
			return
		}
		scanned := ScanRenewals(AppendMessage(nil, &pb.Commands{Requests: sent.Requests}))
		if len(scanned) != len(sent.Requests) {
			t.Fatalf("%d of %d requests", len(scanned), len(sent.Requests))
		}
		for i, request := range sent.Requests {
			r, alone := request.GetRenew(), new(pb.Commands)
			want := Renewer{request.GetKeyId(), r.GetSession().GetSecret(), r.GetSession().GetOpened(), r.GetHave()}
			if got := scanned[i]; got.Renewer != want || got.Number != r.GetNumber() || got.ByDatagram != request.GetByDatagram() ||
				ParseMessage(got.Coded, alone) != nil || !proto.Equal(alone.Requests[0], request) {
				t.Fatalf("request %d is %v, and was scanned as %+v", i, request, got)
			}
		}
	})
}
