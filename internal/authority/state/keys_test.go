package state

import (
	"crypto/sha256"
	"fmt"
	"math"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

func adminKey(name, prefix string) *pb.Key {
	hash := sha256.Sum256([]byte(name))
	return &pb.Key{Name: name, Role: pb.Role_ROLE_ADMIN, Prefix: prefix, Hash: hash[:]}
}

// as applies a command that a door has signed with a key, and returns the code of its refusal.
func (r *rig) as(id uint64, key *pb.Key, body proto.Message) pb.Code {
	req := request(body)
	req.KeyId, req.KeyBinding = id, uint64(wire.BindingOf(key))
	return r.do(req)[0].GetError().GetCode()
}

func TestASeekNeedsTheReachOfTheLeaseThatItMoves(t *testing.T) {
	r, root := newRigOfVersion4(t), adminKey("root", "")
	r.must(root)
	blocks, pool, group := adminKey("blocks", "scans/block"), adminKey("pool", "scans"), adminKey("group", "audit")
	for _, body := range []proto.Message{blocks, pool, group, &pb.PoolSpec{Name: "scans", Shards: 4, Partitions: 2},
		&pb.PoolSpec{Name: "audit", Shards: 1, Group: &pb.GroupSpec{}}} {
		if code := r.as(1, root, body); code != 0 {
			t.Fatalf("%v gave %v", body, code)
		}
	}
	r.deal()
	block := &pb.SeekRequest{Name: "scans/block/0", To: &pb.SeekRequest_Cursor{Cursor: []byte("9")}}
	if code := r.as(2, blocks, block); code != pb.Code_CODE_DENIED {
		t.Errorf("a key that reaches none of the block's streams got %v", code)
	}
	if code := r.as(3, pool, block); code != 0 {
		t.Errorf("the pool's key got %v", code)
	}
	for _, name := range []string{"audit", "audit/0"} {
		if code := r.as(4, group, &pb.SeekRequest{Name: name, To: &pb.SeekRequest_SinceUnixMs{SinceUnixMs: 1}}); code != pb.Code_CODE_DENIED {
			t.Errorf("a key that may not consume %s got %v", name, code)
		}
	}
}

func TestALostKeyDoesNotPassForTheOneThatHasItsID(t *testing.T) {
	r, root := newRigOfVersion4(t), adminKey("root", "")
	r.must(root)
	pool := &pb.PoolSpec{Name: "scans", Shards: 1}
	if code := r.as(1, adminKey("lost", ""), pool); code != pb.Code_CODE_UNAUTHENTICATED {
		t.Errorf("the lost key got %v", code)
	}
	if code := r.as(1, root, pool); code != 0 {
		t.Errorf("the id's own key got %v", code)
	}
}

// The servers' outage_keys names keys by id, and outlasts a recovery.
func TestARecoveryDoesNotGiveALostKeysIDToAnotherKey(t *testing.T) {
	root := adminKey("root", "")
	history := func() *rig {
		r := newRigWithEpoch(t)
		r.must(&pb.ClusterVersion{Version: version.V6})
		r.must(root)
		return r
	}
	lost, r := history(), history()
	lost.as(1, root, adminKey("trusted", ""))
	r.recover(nil)
	if code := r.as(1, root, adminKey("other", "")); code != 0 || r.m.lastKey() <= lost.m.lastKey() {
		t.Fatalf("the lost key had the id %d, and a new one got %d (%v)", lost.m.lastKey(), r.m.lastKey(), code)
	}
	if code := r.as(1, root, &pb.RevokeKeyRequest{Id: r.m.lastKey() / 10}); code != pb.Code_CODE_NOT_FOUND {
		t.Errorf("revoking a mistyped id gave %v", code)
	}
	if code := r.as(1, root, &pb.RevokeKeyRequest{Id: r.m.lastKey()}); code != 0 || len(r.m.ValidKeys()) != 1 {
		t.Errorf("revoking the new key gave %v", code)
	}
}

// JavaScript and jq round larger numbers, so a script could revoke the wrong key.
func TestAKeysIDIsExactInJSONAfterAnyRecovery(t *testing.T) {
	root := adminKey("root", "")
	r := newRigWithEpoch(t)
	r.must(&pb.ClusterVersion{Version: version.V6})
	r.must(root)
	for range 3 {
		r.m.raiseTokens(&pb.Recovery{Above: math.MaxUint64, UnixMicro: 1 << 62})
		if code := r.as(1, root, adminKey(fmt.Sprint(r.m.lastKey()), "")); code != 0 || r.m.lastKey() < 1<<52 || r.m.lastKey() >= 1<<53 {
			t.Fatalf("a new key got the id %d (%v)", r.m.lastKey(), code)
		}
	}
}
