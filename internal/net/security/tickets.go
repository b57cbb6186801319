package security

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
)

// ticketSealer returns what encrypts a door's TLS session tickets. Its key is derived from the node's
// private key and certificate, so clients resume their sessions after a restart, which is when they all
// come at once, and no session outlives the certificate. TLS 1.3 exchanges fresh keys when it resumes,
// so a ticket's key opens no recorded traffic.
func ticketSealer(certPEM, keyPEM []byte) (*tls.Config, error) {
	key, err := hkdf.Key(sha256.New, keyPEM, certPEM, "driftproof session tickets", 32)
	if err != nil {
		return nil, fmt.Errorf("deriving the key for TLS session tickets: %w", err)
	}
	sealer := &tls.Config{MinVersion: tls.VersionTLS13}
	sealer.SetSessionTicketKeys([][32]byte{[32]byte(key)})
	return sealer, nil
}
