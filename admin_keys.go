package driftproof

import (
	"context"
	"errors"
	"fmt"

	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Role says what a key may do. Each includes the ones before it.
type Role string

// The roles.
const (
	// RoleMonitor sees the status and the metrics, and no stream.
	RoleMonitor Role = "monitor"
	RoleRead    Role = "read"
	RoleWrite   Role = "write"
	RoleAdmin   Role = "admin"
)

var roles = map[Role]pb.Role{RoleMonitor: pb.Role_ROLE_MONITOR, RoleRead: pb.Role_ROLE_READ, RoleWrite: pb.Role_ROLE_WRITE, RoleAdmin: pb.Role_ROLE_ADMIN}

// Key describes an API key.
type Key struct {
	// ID is given by the service.
	ID   uint64
	Name string
	Role Role
	// Prefix limits the key to the shards and pools under it. "scans" and "scans/" both reach the pool "scans", and
	// not "scans-hr/1". "scans*" reaches every name that starts with "scans". Every prefix in this package has this meaning.
	Prefix string
	// Only an admin key with no prefix can give limits. Any other passes its own on to the keys that it creates.
	Limits KeyLimits
	// Streams counts those that it has created. It is given by the service.
	Streams uint64
}

func keyOf(k *pb.Key) Key {
	key := Key{ID: k.GetId(), Name: k.GetName(), Prefix: k.GetPrefix(), Limits: keyLimitsOf(k.GetLimits()), Streams: k.GetStreams()}
	for role, code := range roles {
		if code == k.GetRole() {
			key.Role = role
		}
	}
	return key
}

// CreateKey makes a key and returns it with its secret. The service keeps only a hash of the
// secret, so it cannot be shown again.
func (a Admin) CreateKey(ctx context.Context, k Key) (key Key, secret string, err error) {
	if err := errors.Join(checkNames(k.Name), checkPrefix(k.Prefix)); err != nil {
		return Key{}, "", err
	}
	role, ok := roles[k.Role]
	if !ok {
		return Key{}, "", invalid(fmt.Errorf("a role is read, write or admin, not %q", k.Role))
	}
	secret, hash := security.NewKey(a.client.Cluster())
	reply, err := a.command(ctx, &pb.Request{Body: &pb.Request_CreateKey{CreateKey: &pb.Key{
		Name: k.Name, Role: role, Prefix: k.Prefix, Hash: hash, Limits: k.Limits.message(),
	}}})
	if errors.Is(err, ErrUnauthenticated) && a.client.config.Key == "" {
		if first, ok := a.firstKey(ctx, secret); ok {
			return first, secret, nil
		}
	}
	if err != nil {
		return Key{}, "", err
	}
	return keyOf(reply.GetKey()), secret, nil
}

// firstKey returns the cluster's first key if this is its secret. Making that key locks out the client that
// made it. If the answer was then lost, only the secret can show what happened, and it must not be lost too.
func (a Admin) firstKey(ctx context.Context, secret string) (Key, bool) {
	config := a.client.config
	config.Key, config.Cluster = secret, a.client.Cluster()
	client, err := Dial(clock.NewContext(ctx, a.client.clock), config)
	if err != nil {
		return Key{}, false
	}
	defer client.Close()
	keys, err := client.Admin().Keys(ctx)
	if err != nil || len(keys) == 0 {
		return Key{}, false
	}
	return keys[0], true
}

// RevokeKey ends a key at once. It returns nil only when every server has saved that, so it waits for one that is down.
func (a Admin) RevokeKey(ctx context.Context, id uint64) error {
	return a.do(ctx, &pb.Request{Body: &pb.Request_RevokeKey{RevokeKey: &pb.RevokeKeyRequest{Id: id}}})
}

// Keys lists the keys.
func (a Admin) Keys(ctx context.Context) ([]Key, error) {
	const pageKeys = 1024
	var keys []Key
	for after := uint64(0); ; {
		reply, err := a.client.call(ctx, &pb.Request{Body: &pb.Request_ListKeys{ListKeys: &pb.ListKeysRequest{AfterId: after, Limit: pageKeys}}}, 0)
		if err != nil {
			return nil, err
		}
		page := reply.GetKeys().GetKeys()
		if len(page) > 0 && page[0].GetId() <= after {
			return keys, nil // the server knows no pages, and has told them all
		}
		for _, k := range page {
			keys, after = append(keys, keyOf(k)), k.GetId()
		}
		if len(page) != pageKeys {
			return keys, nil
		}
	}
}

// KeyLimits hold an API key in check. A nil field leaves the limit as it is, or for a new key at its default.
type KeyLimits struct {
	// BytesPerSecond is how fast the key may append and publish through each door. Beyond that its writers wait, and keep
	// their leases. The default is 0, which means no limit.
	BytesPerSecond *uint64
	// MaxStreams is how many streams the key may ever create by acquiring new names. The default is 10 million.
	MaxStreams *uint64
}

func (l KeyLimits) message() *pb.KeyLimits {
	if l == (KeyLimits{}) {
		return nil
	}
	return &pb.KeyLimits{BytesPerSecond: l.BytesPerSecond, MaxStreams: l.MaxStreams}
}

func keyLimitsOf(l *pb.KeyLimits) KeyLimits {
	if l == nil {
		return KeyLimits{}
	}
	return KeyLimits{l.BytesPerSecond, l.MaxStreams}
}

// LimitKey changes a key's limits, also on its open connections. It takes an admin key with no prefix.
func (a Admin) LimitKey(ctx context.Context, id uint64, limits KeyLimits) error {
	return a.do(ctx, &pb.Request{Body: &pb.Request_LimitKey{LimitKey: &pb.LimitKeyRequest{Id: id, Limits: limits.message()}}})
}
