package dial

import (
	"crypto/tls"
	"errors"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

var errRevoked = errors.New("its certificate has been revoked")

// revocations are the holders of certificates that a client has been told not to trust. A door that leaves one out may only
// be behind, so a holder stays until a door says that it is readmitted. See journal/bugs/client-trusts-a-revoked-certificate.md.
type revocations struct {
	holders sync.Map
	// suspects are holders that only a notice has called revoked. Each has a func() bool, which says whether that was lately.
	suspects sync.Map
}

// suspectedFor outlasts the gap between two renewals, each of which brings the notice again.
const suspectedFor = 30 * time.Second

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

// Suspect takes the holders that a notice by datagram calls revoked. A client with no connection hears of them in no other way before it
// dials. But a notice may be false, so it ends no connection, and only keeps those nodes from new ones for a while. cut says that the door at
// the address may have had no room for all.
func (f *Finder) Suspect(holders []uint64, addr string, cut bool) {
	clk := f.config.Clock
	if cut {
		f.locked(func(now clock.Instant) { f.cutNotices[addr] = now })
	}
	until := clk.Now().Add(suspectedFor)
	for _, holder := range holders {
		f.config.revoked.suspects.Store(security.HolderName(f.Cluster(), holder), func() bool { return clk.Now() < until })
	}
}

// ClearSuspects is for a client that has since heard from a door which it trusts.
func (f *Finder) ClearSuspects() {
	f.config.revoked.suspects.Clear()
	f.locked(func(clock.Instant) { clear(f.cutNotices) })
}

// checkNew is check for a node that has yet to get the key.
func (r *revocations) checkNew(holder string) error {
	if r != nil {
		if lately, named := r.suspects.Load(holder); named && lately.(func() bool)() {
			return errRevoked
		}
	}
	return r.check(holder)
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
		if err := r.checkNew(holderOf(state)); err != nil || callers == nil {
			return err
		}
		return callers(state)
	}
}
