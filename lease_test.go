package driftproof

import (
	"errors"
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
)

func TestAReadFailsIfTheServerIgnoresItsSubject(t *testing.T) {
	var failure error
	for e, err := range readPages("s", ReadOptions{Subject: "p"}, func(*pb.ReadRequest) (*pb.ReadResponse, error) {
		return &pb.ReadResponse{Events: []*pb.Event{{Seq: 1}}, Next: 2, End: 2}, nil
	}) {
		if failure = err; err == nil {
			t.Fatalf("a read of the subject p gave %+v", e)
		}
	}
	if !errors.Is(failure, ErrInvalid) {
		t.Fatalf("the read ended with %v", failure)
	}
}
