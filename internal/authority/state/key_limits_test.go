package state

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

func numberedKey(n int, role pb.Role, prefix string) *pb.Key {
	hash := sha256.Sum256(fmt.Append(nil, n))
	return &pb.Key{Name: "k", Role: role, Prefix: prefix, Hash: hash[:]}
}

func (r *rig) doAs(key uint64, body proto.Message) *pb.Response {
	req := request(body)
	req.KeyId = key
	return r.do(req)[0]
}

func lockedRig(t *testing.T) *rig {
	r := newRig(t)
	r.must(&pb.ClusterVersion{Version: version.V5})
	r.must(numberedKey(1, pb.Role_ROLE_ADMIN, ""))
	return r
}

func TestAKeyCreatesNoMoreStreamsThanItsLimit(t *testing.T) {
	r := lockedRig(t)
	limit := func(by, key, streams uint64) pb.Code {
		return r.doAs(by, &pb.LimitKeyRequest{Id: key, Limits: &pb.KeyLimits{MaxStreams: &streams}}).GetError().GetCode()
	}
	r.doAs(1, numberedKey(2, pb.Role_ROLE_ADMIN, "t/"))
	if limit(1, 2, 2) != 0 || limit(2, 2, 9) != pb.Code_CODE_DENIED || limit(1, 7, 9) != pb.Code_CODE_NOT_FOUND {
		t.Fatal("only the key with no prefix should set limits, and only on a key that exists")
	}
	r.doAs(2, numberedKey(3, pb.Role_ROLE_WRITE, "t/")) // it inherits the limit
	session := r.doAs(3, &pb.OpenSessionRequest{Secret: 1, LeaseMs: 60_000}).GetUpdate().GetSession()
	r.doAs(3, &pb.AcquireRequest{Session: session, Counter: 1, Shards: []string{"t/a"}})
	r.twin = reload(t, snapshotOf(r.m))
	changes := r.doAs(3, &pb.AcquireRequest{Session: session, Counter: 2, Have: 1, Shards: []string{"t/b", "t/c", "t/a"}}).GetUpdate().GetChanges()
	if r.m.Shards() != 2 || changes[1].GetError().GetCode() != pb.Code_CODE_DENIED || changes[2].GetKind() != pb.Change_KIND_BUSY {
		t.Fatalf("there are %d shards after %v", r.m.Shards(), changes)
	}
	limit(1, 3, 3)
	if r.doAs(3, &pb.AcquireRequest{Session: session, Counter: 3, Shards: []string{"t/c", "t/d"}}); r.m.Shards() != 3 {
		t.Fatalf("with a limit of 3 there are %d shards", r.m.Shards())
	}
}

func TestRevokedKeysLeaveRoomAndAreForgottenInTheEnd(t *testing.T) {
	r := lockedRig(t)
	for n := 2; n <= 2*maxKeys+5; n++ {
		if k := r.m.addKey(numberedKey(n, pb.Role_ROLE_READ, "")); n <= maxKeys+6 {
			r.m.markRevoked(k)
		}
	}
	const last = 2*maxKeys + 5
	if r.doAs(1, numberedKey(0, pb.Role_ROLE_READ, "")).GetError() == nil {
		t.Fatal("a key was created past the limit")
	}
	r.doAs(1, &pb.RevokeKeyRequest{Id: last})
	r.m = reload(t, snapshotOf(r.m))
	if made := r.doAs(1, numberedKey(0, pb.Role_ROLE_READ, "")); made.GetKey().GetId() != last+1 || len(r.m.keys) != 2*maxKeys {
		t.Fatalf("after a revoke, a new key got %v, and %d are kept", made, len(r.m.keys))
	}
	listed, _ := r.m.listKeys(1, &pb.ListKeysRequest{AfterId: last - 2})
	if _, err := r.m.authenticate(numberedKey(2, 0, "").GetHash()); err == nil || r.m.Barred(2) == nil || r.m.Barred(last-1) != nil || len(listed.GetKeys().GetKeys()) != 2 {
		t.Fatalf("a forgotten key works, or a later one does not; the last are %v", listed)
	}
}

func TestTheOldestAdminKeyStaysThatWhenEarlierKeysAreForgotten(t *testing.T) {
	r := lockedRig(t)
	r.m.addKey(numberedKey(2, pb.Role_ROLE_READ, ""))
	admin := r.m.addKey(numberedKey(3, pb.Role_ROLE_ADMIN, ""))
	r.doAs(admin.GetId(), &pb.RevokeKeyRequest{Id: 1})
	for n := 4; n <= 2*maxKeys+1; n++ {
		r.m.markRevoked(r.m.addKey(numberedKey(n, pb.Role_ROLE_READ, "")))
	}
	if id, _ := r.m.OldestAdmin(); id != admin.GetId() {
		t.Fatalf("key %d counts as the oldest admin key, which is %d", id, admin.GetId())
	}
}
