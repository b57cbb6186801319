package door

import (
	"context"
	"crypto/sha256"
	"maps"
	"sync"

	"golang.org/x/sync/singleflight"

	"github.com/driftproof/driftproof/internal/door/upstream"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

const (
	keyCacheBeats = 5 * beatsPerSecond
	// For renewals a key is remembered for longer than any lease, unless the door knows more than a cluster can have.
	keptKeyBeats = int64(wire.MaxLease / beat)
	maxKeptKeys  = 1 << 16
)

// keys remembers which key a secret belongs to, so that a fleet that connects at once asks once.
// It may remember a revoked key: checkNotBarred and the servers refuse that on every request.
type keys struct {
	door   *Door
	asking singleflight.Group

	mu    sync.Mutex
	known map[[sha256.Size]byte]knownKey
}

type knownKey struct {
	key   *pb.Key
	until int64
}

// Authenticate returns the key that has this secret. A cluster with no keys accepts only the empty one, and with NeedsKeys not even that.
func (d *Door) Authenticate(ctx context.Context, secret string) (*pb.Key, error) {
	return d.keys.find(ctx, secret, false)
}

// AuthenticateRenewal is Authenticate, except that it waits for no server if it has seen the key before.
func (d *Door) AuthenticateRenewal(ctx context.Context, secret string) (*pb.Key, error) {
	return d.keys.find(ctx, secret, true)
}

func (k *keys) find(ctx context.Context, secret string, mayBeOld bool) (*pb.Key, error) {
	d, hash := k.door, sha256.Sum256([]byte(secret))
	k.mu.Lock()
	known, ok := k.known[hash]
	k.mu.Unlock()
	if ok && d.beats.Load() <= known.until {
		return known.key, nil
	}
	asked := k.asking.DoChan(string(hash[:]), func() (any, error) { return k.ask(d.ctx, hash, false) })
	if ok && mayBeOld {
		return known.key, nil
	}
	select {
	case result := <-asked:
		key, _ := result.Val.(*pb.Key)
		return key, result.Err
	case <-ctx.Done():
		return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "no server could check the key in time")
	}
}

// AuthenticateAfresh is Authenticate for a request that the door answers by itself. No server will see
// that request and check its key, so what the door remembers is not enough.
func (d *Door) AuthenticateAfresh(ctx context.Context, secret string) (*pb.Key, error) {
	return d.keys.ask(ctx, sha256.Sum256([]byte(secret)), false)
}

// AuthenticateWatcher is AuthenticateAfresh for the metrics, which a server with no majority shows only to outage keys.
func (d *Door) AuthenticateWatcher(ctx context.Context, secret string) (*pb.Key, error) {
	return d.keys.ask(ctx, sha256.Sum256([]byte(secret)), true)
}

// AuthenticateAdmin is AuthenticateAfresh for what only an admin may see. A server with no majority knows a key well
// enough to let it connect, but for this it must have confirmed the key, or have been told to trust it.
func (d *Door) AuthenticateAdmin(ctx context.Context, secret string) (*pb.Key, error) {
	key, err := d.AuthenticateAfresh(ctx, secret)
	if err != nil || key.GetId() == 0 || key.GetRole() != pb.Role_ROLE_ADMIN || key.GetPrefix() != "" {
		return key, err
	}
	req := &pb.Request{Body: &pb.Request_CheckAdmin{CheckAdmin: &pb.AdminCheck{ToRead: true}}}
	d.sign(req, key)
	resp, err := d.await(ctx, func(reply upstream.Reply) { d.upstream.Queries.Add(req, reply) })
	if refusal := resp.GetVerdict().GetRefusal(); refusal != nil {
		return nil, refusal
	}
	return key, err
}

// Remembers reports whether a secret was good when the door last checked it, and has not been barred since.
// That proves nothing: the key may have been revoked while the door heard no server.
func (d *Door) Remembers(secret string) bool {
	d.keys.mu.Lock()
	defer d.keys.mu.Unlock()
	known, ok := d.keys.known[sha256.Sum256([]byte(secret))]
	return ok && d.checkNotBarred(known.key) == nil
}

func (k *keys) ask(ctx context.Context, hash [sha256.Size]byte, toWatch bool) (*pb.Key, error) {
	d := k.door
	req := &pb.Request{Body: &pb.Request_Authenticate{Authenticate: &pb.AuthenticateRequest{Hash: hash[:], ToWatch: toWatch}}}
	resp, err := d.await(ctx, func(reply upstream.Reply) { d.upstream.Queries.Add(req, reply) })
	if pb.CodeOf(err) == pb.Code_CODE_UNAUTHENTICATED {
		k.forget(hash)
	}
	if err != nil {
		return nil, err
	}
	if d.cfg.NeedsKeys && resp.GetKey().GetId() == 0 {
		return nil, pb.Errorf(pb.Code_CODE_UNAUTHENTICATED, "the cluster has no keys, so a door beyond loopback lets nobody in: "+
			"run `driftproof key create` against a node that listens on loopback, or start the node with --insecure")
	}
	if key := resp.GetKey(); key.GetId() != 0 {
		key.Hash = hash[:] // for wire.BindingOf
		d.bundler.NoteKey(key)
	} else if hash != sha256.Sum256(nil) { // whoever has a key means a cluster that has keys
		return nil, pb.Errorf(pb.Code_CODE_UNAUTHENTICATED, "cluster %s has no keys, so the one given is of another cluster: "+
			"check the address, or give no key", d.cfg.Cluster)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.known == nil {
		k.known = map[[sha256.Size]byte]knownKey{}
	}
	k.known[hash] = knownKey{resp.GetKey(), d.beats.Load() + keyCacheBeats}
	return resp.GetKey(), nil
}

func (k *keys) forget(hash [sha256.Size]byte) {
	k.mu.Lock()
	defer k.mu.Unlock()
	delete(k.known, hash)
}

func (k *keys) forgetAll() {
	k.mu.Lock()
	defer k.mu.Unlock()
	clear(k.known)
}

func (k *keys) expire(now int64) {
	inTouch := k.door.InTouch()
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.known) <= maxKeptKeys {
		if !inTouch { // it could not learn them again, and a scrape needs one to find that out
			return
		}
		now -= keptKeyBeats
	}
	maps.DeleteFunc(k.known, func(_ [sha256.Size]byte, known knownKey) bool { return now > known.until })
}
