package state

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"
	"strings"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/prefix"
)

// maxKeys may be valid at once, and as many revoked ones are remembered.
const maxKeys = 1 << 16

// keyring holds the keys. A revoked key keeps its place with no role, so that doors turn it away, and its secret cannot
// be given to a new key. Once it is forgotten it is refused as unknown. No id is used again.
type keyring struct {
	keys   []*pb.Key         // in the order of their ids; the messages are immutable
	keyIDs map[string]uint64 // by hash
	living int
	// streamsOf counts the streams that valid keys have created, by their ids.
	streamsOf map[uint64]uint64
}

// lastKey returns the highest id that a key has had.
func (kr *keyring) lastKey() uint64 {
	if len(kr.keys) == 0 {
		return 0
	}
	return kr.keys[len(kr.keys)-1].GetId()
}

func (kr *keyring) placeOf(id uint64) (place int, known bool) {
	if id-1 < uint64(len(kr.keys)) && kr.keys[id-1].GetId() == id {
		return int(id - 1), true
	}
	return slices.BinarySearchFunc(kr.keys, id, func(k *pb.Key, id uint64) int { return cmp.Compare(k.GetId(), id) })
}

// remembered returns a key even if it is revoked, or else nil.
func (kr *keyring) remembered(id uint64) *pb.Key {
	if place, known := kr.placeOf(id); known {
		return kr.keys[place]
	}
	return nil
}

// KeyName returns the name of a key, even if it is revoked, or else "".
func (kr *keyring) KeyName(id uint64) string { return kr.remembered(id).GetName() }

func isRevoked(k *pb.Key) bool { return k.GetRole() == pb.Role_ROLE_UNSPECIFIED }

// anyone is the key of every caller in a cluster that has none.
var anyone = &pb.Key{Role: pb.Role_ROLE_ADMIN}

func (kr *keyring) needsKeys() bool { return len(kr.keys) > 0 }

// key returns nil if the key is unknown or revoked.
func (kr *keyring) key(id uint64) *pb.Key {
	if !kr.needsKeys() {
		return anyone
	}
	if k := kr.remembered(id); !isRevoked(k) {
		return k
	}
	return nil
}

func (kr *keyring) keyIsValid(id uint64) bool { return kr.key(id) != nil }

// useKey returns the key if it has at least that role.
func (kr *keyring) useKey(id uint64, role pb.Role) (*pb.Key, error) {
	k := kr.key(id)
	if k == nil {
		return nil, pb.Errorf(pb.Code_CODE_UNAUTHENTICATED, "this cluster needs an API key, and the one given is missing, unknown or revoked")
	}
	if role != pb.Role_ROLE_UNSPECIFIED && k.GetRole() < role {
		return nil, pb.Errorf(pb.Code_CODE_DENIED, "this needs the %s role, and the key %q has the %s role", roleName(role), k.GetName(), roleName(k.GetRole()))
	}
	return k, nil
}

func (kr *keyring) addKey(k *pb.Key) *pb.Key { return kr.addKeyAbove(0, k) }

func (kr *keyring) addKeyAbove(id uint64, k *pb.Key) *pb.Key {
	k = &pb.Key{Id: max(id, kr.lastKey()) + 1, Name: k.GetName(), Role: k.GetRole(), Prefix: k.GetPrefix(), Hash: bytes.Clone(k.GetHash()), Limits: k.GetLimits()}
	kr.insertKey(k)
	return k
}

// lastLostKey is at least the id of any key that a recovery or a restore has lost, which the servers' outage_keys may still name.
// The floor of the tokens serves, since it rises faster than keys are created.
func (m *Machine) lastLostKey() uint64 {
	switch {
	case m.has(restoredKeyIDs):
		return uint64(max(m.floor, m.recoveryFloor))
	case m.has(freshKeyIDs):
		return uint64(m.recoveryFloor)
	}
	return 0
}

// forgets reports whether each new key takes the place of a revoked one. Once it does, it always will.
func (kr *keyring) forgets() bool { return len(kr.keys) >= 2*maxKeys }

func (kr *keyring) insertKey(k *pb.Key) {
	if kr.forgets() && kr.living < len(kr.keys) {
		oldest := slices.IndexFunc(kr.keys, isRevoked)
		delete(kr.keyIDs, string(kr.keys[oldest].GetHash()))
		kr.keys = slices.Delete(kr.keys, oldest, oldest+1)
	}
	kr.keys, kr.keyIDs[string(k.Hash)], kr.living = append(kr.keys, k), k.Id, kr.living+one(!isRevoked(k))
}

func (kr *keyring) markRevoked(k *pb.Key) {
	place, _ := kr.placeOf(k.GetId())
	kr.keys[place] = &pb.Key{Id: k.GetId(), Name: k.GetName(), Prefix: k.GetPrefix(), Hash: k.GetHash()}
	kr.living -= one(!isRevoked(k))
	delete(kr.streamsOf, k.GetId())
}

func roleName(r pb.Role) string { return strings.ToLower(strings.TrimPrefix(r.String(), "ROLE_")) }

// isRoot says whether a key may do everything.
func isRoot(k *pb.Key) bool { return k.GetRole() == pb.Role_ROLE_ADMIN && k.GetPrefix() == "" }

// OldestAdmin returns the id of the oldest key that may do everything, unless the cluster needs no keys.
func (kr *keyring) OldestAdmin() (id uint64, needsKeys bool) {
	return kr.RootKey(), kr.needsKeys()
}

func withoutHash(k *pb.Key) *pb.Key {
	return &pb.Key{Id: k.GetId(), Name: k.GetName(), Role: k.GetRole(), Prefix: k.GetPrefix(), Limits: k.GetLimits()}
}

func keyResponse(k *pb.Key) *pb.Response {
	return &pb.Response{Body: &pb.Response_Key{Key: withoutHash(k)}}
}

// Authorize says why a key may not act in a role on a name. The empty name stands for the whole cluster. With
// ROLE_UNSPECIFIED any key that is not revoked passes. In a cluster that never had a key, everyone does.
func (kr *keyring) Authorize(keyID uint64, role pb.Role, name string) error {
	return kr.AuthorizePrefix(keyID, role, prefix.Prefix{Stem: name, Whole: true})
}

// AuthorizePrefix is Authorize for all the names under a prefix.
func (kr *keyring) AuthorizePrefix(keyID uint64, role pb.Role, names prefix.Prefix) error {
	k, err := kr.useKey(keyID, role)
	switch reach := reachOf(k); {
	case err != nil || role == pb.Role_ROLE_UNSPECIFIED || reach.Includes(names):
		return err
	case reach.Whole:
		return pb.Errorf(pb.Code_CODE_DENIED, "the key %q reaches only %q and names that start with %q", k.GetName(), reach.Stem, reach.Stem+"/")
	default:
		return pb.Errorf(pb.Code_CODE_DENIED, "the key %q reaches only names that start with %q", k.GetName(), reach.Stem)
	}
}

// Barred says why a key will never be good again. Unlike Authorize, it is right even if the state is
// behind the cluster's, since it does not judge a key that it has yet to hear of.
func (kr *keyring) Barred(keyID uint64) error {
	if keyID > kr.lastKey() {
		return nil
	}
	return kr.Authorize(keyID, pb.Role_ROLE_UNSPECIFIED, "")
}

// BarredKeys returns the ids that Barred refuses, but for those of forgotten keys. Among them is 0, which callers with no key have, once there are keys.
func (kr *keyring) BarredKeys() (ids []uint64) {
	if kr.needsKeys() {
		ids = append(ids, 0)
	}
	for _, k := range kr.keys {
		if isRevoked(k) {
			ids = append(ids, k.GetId())
		}
	}
	return ids
}

// BarredSecret is Barred for the hash of a key's secret.
func (kr *keyring) BarredSecret(hash []byte) error {
	if id, known := kr.keyIDs[string(hash)]; known {
		return kr.Barred(id)
	}
	return nil
}

// KeyOf returns the id of the key that a request was sent with. A vouch can lose a key, and before version 6 its id then
// goes to the next one that is created. A door may still hold the lost key, whose requests count as having none.
func (kr *keyring) KeyOf(r *pb.Request) uint64 {
	id, binding := r.GetKeyId(), wire.Binding(r.GetKeyBinding())
	if k := kr.remembered(id); binding != 0 && k != nil && wire.BindingOf(k) != binding {
		return 0
	}
	return id
}

// checkAccess is Authorize for a name that must also be well formed.
func (kr *keyring) checkAccess(key uint64, role pb.Role, name string) error {
	if err := kr.Authorize(key, role, name); err != nil {
		return err
	}
	return checkName(name)
}

func (m *Machine) createKey(by uint64, k *pb.Key) (*pb.Response, error) {
	// A repeat is answered whoever sends it, since the first key locks out the caller who made it. Only
	// one who has the key's secret can know its hash.
	id, known := m.keyIDs[string(k.GetHash())]
	reach := m.prefixOf(k.GetPrefix())
	k = &pb.Key{Name: k.GetName(), Role: k.GetRole(), Prefix: reach.String(), Hash: k.GetHash(), Limits: k.GetLimits()}
	if old := m.key(id); known && old != nil && old.GetName() == k.GetName() && old.GetRole() == k.GetRole() && reachOf(old).Stem == reach.Stem {
		return keyResponse(old), nil
	}
	for _, err := range []error{m.AuthorizePrefix(by, pb.Role_ROLE_ADMIN, reach), checkName(k.GetName()), checkPrefix(reach), m.checkLimits(by, k.GetLimits())} {
		if err != nil {
			return nil, err
		}
	}
	if known {
		return nil, pb.Errorf(pb.Code_CODE_ALREADY_EXISTS, "this secret belongs to another key, or to a revoked one: make a new secret")
	}
	first := !m.needsKeys()
	switch {
	case k.GetRole() < pb.Role_ROLE_READ && (k.GetRole() != pb.Role_ROLE_MONITOR || !m.has(monitorRole)) || k.GetRole() > pb.Role_ROLE_ADMIN:
		return nil, invalid("a key's role is monitor, read, write or admin")
	case len(k.GetHash()) != sha256.Size:
		return nil, invalid("a key's hash is the %d bytes of a SHA-256, and this one has %d", sha256.Size, len(k.GetHash()))
	case first && !isRoot(k):
		return nil, invalid("the first key locks the cluster, so it must be an admin key with no prefix")
	case !m.has(keyLimits) && len(m.keys) >= maxKeys:
		return nil, invalid("the cluster has created its limit of %d keys", maxKeys)
	case m.living >= maxKeys:
		return nil, invalid("the cluster has its limit of %d keys: revoke one first", maxKeys)
	}
	if creator := m.key(by); !isRoot(creator) {
		k.Limits = creator.GetLimits()
	}
	k, m.out.Limited = m.addKeyAbove(m.lastLostKey(), k), m.out.Limited || k.GetLimits() != nil
	if first {
		m.barSessions(0)
	}
	return keyResponse(k), nil
}

func (m *Machine) revokeKey(by, id uint64) error {
	if by == id && id != 0 && m.Barred(id) != nil {
		return nil // a key has revoked itself, and this is a repeat
	}
	if _, err := m.useKey(by, pb.Role_ROLE_ADMIN); err != nil {
		return err
	}
	k := m.remembered(id)
	if id == 0 || id > m.lastKey() || k == nil && !m.forgets() {
		return pb.Errorf(pb.Code_CODE_NOT_FOUND, "there is no key with the id %d", id)
	} else if k == nil {
		return nil // it was revoked long ago
	}
	if err := m.AuthorizePrefix(by, pb.Role_ROLE_ADMIN, reachOf(k)); err != nil {
		return err
	}
	roots := 0
	for _, other := range m.keys {
		roots += one(isRoot(other))
	}
	if isRoot(k) && roots == 1 {
		return invalid("%q is the last admin key with no prefix: create another before revoking it", k.GetName())
	}
	m.markRevoked(k)
	m.barSessions(id)
	return nil
}

// barSessions stops the writes of the sessions of a key that has just become invalid. They cannot
// renew either, so they end at their deadlines, and only then do their shards go to others.
func (m *Machine) barSessions(key uint64) {
	m.out.Barred = true
	for id, s := range m.sessions {
		if s != nil && s.key == key {
			m.writers[id], m.out.Owners = writer{}, true
		}
	}
	m.beginRefiling(refiling{key: key})
}

func (kr *keyring) authenticate(hash []byte) (*pb.Response, error) {
	k, err := kr.useKey(kr.keyIDs[string(hash)], pb.Role_ROLE_MONITOR)
	return keyResponse(k), err
}

func (kr *keyring) listKeys(by uint64, r *pb.ListKeysRequest) (*pb.Response, error) {
	caller, err := kr.useKey(by, pb.Role_ROLE_ADMIN)
	if err != nil {
		return nil, err
	}
	list := &pb.ListKeysResponse{}
	first, _ := kr.placeOf(min(r.GetAfterId(), kr.lastKey()) + 1)
	for _, k := range kr.keys[first:] {
		if r.GetLimit() > 0 && len(list.Keys) == int(r.GetLimit()) {
			break
		}
		if kr.keyIsValid(k.GetId()) && reachOf(caller).Includes(reachOf(k)) {
			list.Keys = append(list.Keys, kr.withStreams(k))
		}
	}
	return &pb.Response{Body: &pb.Response_Keys{Keys: list}}, nil
}
