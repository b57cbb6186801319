package security

import (
	"crypto/rand"
	"crypto/sha256"
	"strings"

	"github.com/driftproof/driftproof/internal/pb"
)

// NewClusterID returns an id that no other cluster has.
func NewClusterID() string { return strings.ToLower(rand.Text()[:16]) }

// NewKey returns the secret of a new API key, and the hash that the cluster stores. The secret is
// 128 random bits, so a fast hash is enough.
func NewKey() (secret string, hash []byte) {
	secret = "dp_" + rand.Text()
	sum := sha256.Sum256([]byte(secret))
	return secret, sum[:]
}

// FirstKey is the admin key that a cluster is founded with.
func FirstKey(hash []byte) *pb.Key {
	return &pb.Key{Name: "admin", Role: pb.Role_ROLE_ADMIN, Hash: hash}
}
