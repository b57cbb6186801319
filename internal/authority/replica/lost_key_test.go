package replica

import (
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
)

// A recovery before version 6 gives a lost key's id to the next key, and a door may still hold the lost one.
func TestALostKeyGetsNoRightsOfTheKeyThatHasItsID(t *testing.T) {
	r := startAlone(t)
	r.append(r.acquire("payroll"), 1, "a")
	lost := key("vendor", pb.Role_ROLE_READ, "public")
	lost.Id = r.createKey(key("new", pb.Role_ROLE_ADMIN, "")).GetId()
	for _, req := range []*pb.Request{read("payroll"), trim("payroll", 2)} {
		if _, err := r.try(lost, req); pb.CodeOf(err) != pb.Code_CODE_UNAUTHENTICATED {
			t.Errorf("%v gave %v", req, err)
		}
	}
}
