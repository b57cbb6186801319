package dial

import (
	"crypto/tls"
	"errors"
	"sync"

	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/pb"
)

var errRevoked = errors.New("its certificate has been revoked")

// revocations are the holders of certificates that a client has been told not to trust. A door that leaves one out may only
// be behind, so a holder stays until a door says that it is readmitted. See journal/bugs/client-trusts-a-revoked-certificate.md.
type revocations struct{ holders sync.Map }

func (r *revocations) learn(told *pb.Revocations) {
	for _, holder := range told.GetRevoked() {
		r.holders.Store(holder, nil)
	}
	for _, holder := range told.GetReadmitted() {
		r.holders.Delete(holder)
	}
}

// LearnRevoked takes the holders of revoked certificates from a door that the client trusts.
func (f *Finder) LearnRevoked(holders []uint64) {
	for _, holder := range holders {
		f.config.revoked.holders.Store(security.HolderName(f.Cluster(), holder), nil)
	}
}

func (r *revocations) check(holder string) error {
	if r != nil && holder != "" {
		if _, revoked := r.holders.Load(holder); revoked {
			return errRevoked
		}
	}
	return nil
}

func holderOf(state tls.ConnectionState) string {
	if len(state.PeerCertificates) == 0 {
		return ""
	}
	return security.HolderNameOf(state.PeerCertificates[0])
}

// enforce makes a handshake with a revoked node fail, also if it resumes a session.
func (r *revocations) enforce(config *tls.Config) {
	callers := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := r.check(holderOf(state)); err != nil || callers == nil {
			return err
		}
		return callers(state)
	}
}
