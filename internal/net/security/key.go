package security

import (
	"crypto/rand"
	"crypto/sha256"
	"regexp"

	"github.com/driftproof/driftproof/internal/pb"
)

// A key's secret is "dp_", 26 random characters, and then "_" and its cluster's id. Those of earlier releases end
// before the id. The Python and TypeScript clients have the same pattern.
var keyWithCluster = regexp.MustCompile(`^dp_[A-Z2-7]{26}_([A-Za-z0-9_-]+)$`)

// NewKey returns the secret of a new API key of a cluster, and the hash that the cluster stores. The secret has
// 128 random bits, so a fast hash is enough. With no cluster, the secret names none.
func NewKey(cluster string) (secret string, hash []byte) {
	if secret = "dp_" + rand.Text()[:26]; cluster != "" {
		secret += "_" + cluster
	}
	sum := sha256.Sum256([]byte(secret))
	return secret, sum[:]
}

// ClusterOfKey returns the id of the cluster that a key was made for, or "" if its secret does not say.
func ClusterOfKey(secret string) string {
	if parts := keyWithCluster.FindStringSubmatch(secret); parts != nil {
		return parts[1]
	}
	return ""
}

// FirstKey is the admin key that a cluster is founded with.
func FirstKey(hash []byte) *pb.Key {
	return &pb.Key{Name: "admin", Role: pb.Role_ROLE_ADMIN, Hash: hash}
}
