package dial

import (
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
)

func TestOnlyAReadmissionEndsARevocation(t *testing.T) {
	var r revocations
	r.learn(&pb.Revocations{Revoked: []string{"3/c"}})
	if r.learn(&pb.Revocations{}); r.check("3/c") == nil || r.check("3/d") != nil {
		t.Error("an old list ended the revocation, or it covers another cluster")
	}
	if r.learn(&pb.Revocations{Readmitted: []string{"3/c"}}); r.check("3/c") != nil {
		t.Error("a server that was readmitted is still refused")
	}
}
