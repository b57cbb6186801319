package security

import (
	"crypto/hmac"
	"crypto/sha256"
	"strconv"
	"strings"
)

// Holder returns the number by which the node's certificate would be revoked.
func (n *Node) Holder() uint64 { return Holder(n.self, n.current.Load().chain[0]) }

// OwnSecret returns a secret that no other node knows. It comes from the node's private key, and so outlasts a restart.
func (n *Node) OwnSecret() []byte {
	mac := hmac.New(sha256.New, n.current.Load().pem[1])
	mac.Write([]byte("driftproof spare passes"))
	return mac.Sum(nil)
}

// HoldersNamed undoes HolderName.
func HoldersNamed(names []string) (holders []uint64) {
	for _, name := range names {
		number, _, _ := strings.Cut(name, "/")
		if holder, err := strconv.ParseUint(number, 10, 64); err == nil {
			holders = append(holders, holder)
		}
	}
	return holders
}
