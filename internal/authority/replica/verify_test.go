package replica

import (
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
)

// Each restart that applies an old verification's entry again leaves such a verification.
func TestAVerificationThatNobodyAsksAboutGivesWayToAnErasure(t *testing.T) {
	r := startAlone(t)
	r.append(r.acquire("a"), 1, "secret")
	index := r.call(&pb.Request{Body: &pb.Request_Verify{Verify: &pb.VerifyRequest{}}}).GetDigest().GetIndex()
	r.call(trim("a", 2))
	erasure := r.call(&pb.Request{Body: &pb.Request_Erase{Erase: &pb.EraseRequest{}}}).GetErasure().GetIndex()
	r.until("the erasure is done", func() bool { return r.erasure().GetDone() == erasure })
	_, err := r.try(r.root, &pb.Request{Body: &pb.Request_Digest{Digest: &pb.DigestRequest{Server: r.cfg.ID, Index: index}}})
	if err == nil || !strings.Contains(err.Error(), "had given way to an erasure") {
		t.Errorf("a late question got %v", err)
	}
}
