package replica

import (
	"fmt"
	"io"
	"math"
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
)

// A server whose snapshot is damaged needs one that reaches the start of its log, which may be after every peer's.
func TestASnapshotIsSavedForAPeerThatNeedsANewerOne(t *testing.T) {
	r := startAlone(t)
	r.acquire("s")
	name := fmt.Sprint("snapshot/2-1-", r.node.Status().Applied)
	r.until("the snapshot can be fetched", func() bool {
		return r.blobs.Fetch(r.ctx, &pb.Member{Id: 1, PeerAddr: "self"}, name, math.MaxInt64, io.Discard) == nil
	})
}
