package security

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"slices"
	"strings"

	"github.com/driftproof/driftproof/internal/pb"
)

// A generated cluster id has a random part, a digest of that and the founders' ids, and a digest of both. The first digest
// keeps other members from founding the cluster. The second tells such an id from one that a user or an earlier release chose.
const randomPart, digestPart = 12, 6

// NewClusterID returns an id that no other cluster has, and that only these servers can found.
// With none, `driftproof found` always refuses it.
func NewClusterID(founders []*pb.Member) string {
	id := strings.ToLower(rand.Text()[:randomPart])
	id += foundersDigest(id, founders)
	return id + shortDigest(id)
}

// IsGenerated reports whether NewClusterID made an id. Unrelated clusters may share any other.
func IsGenerated(id string) bool {
	const signed = randomPart + digestPart
	return len(id) == signed+digestPart && id[signed:] == shortDigest(id[:signed])
}

// MayFound reports whether these servers may found a cluster of this id. Any may, unless it is generated.
func MayFound(id string, founders []*pb.Member) bool {
	return !IsGenerated(id) || id[randomPart:][:digestPart] == foundersDigest(id[:randomPart], founders)
}

// foundersDigest leaves out the addresses, which decide no majority, and which an operator may have to correct.
func foundersDigest(random string, founders []*pb.Member) string {
	var ids []uint64
	for _, m := range founders {
		ids = append(ids, m.GetId())
	}
	slices.Sort(ids)
	return shortDigest(fmt.Sprint(random, ids))
}

func shortDigest(text string) string {
	sum := sha256.Sum256([]byte(text))
	return strings.ToLower(base32.StdEncoding.EncodeToString(sum[:])[:digestPart])
}
