package door

import (
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// sign names the sender's key in a request. A renewal goes without the binding, since its session's secret shows who sent it.
func (d *Door) sign(req *pb.Request, key *pb.Key) {
	req.KeyId = key.GetId()
	if req.GetRenew() == nil {
		req.KeyBinding = uint64(wire.BindingOf(key))
	}
}

// checkNotBarred keeps what a revoked key sends out of the log and off the disks. The servers would refuse it, but only there.
func (d *Door) checkNotBarred(key *pb.Key) error {
	if d.upstream.Barred(key.GetId()) {
		return pb.Errorf(pb.Code_CODE_UNAUTHENTICATED, "this cluster needs an API key, and the one given is missing or revoked")
	}
	return nil
}

// barsItsSender reports whether a request locks out the one who sends it. Its repeat must still be answered.
func barsItsSender(key *pb.Key, req *pb.Request) bool {
	if key.GetId() == 0 {
		return req.GetCreateKey() != nil
	}
	return req.GetRevokeKey().GetId() == key.GetId()
}

// mayAppend keeps the appends of a reader or a revoked key out of the log. The state machine would fence them in any case.
func (d *Door) mayAppend(key *pb.Key) error {
	if key.GetRole() < pb.Role_ROLE_WRITE {
		return pb.Errorf(pb.Code_CODE_DENIED, "the key %q can only read", key.GetName())
	}
	return d.checkNotBarred(key)
}
