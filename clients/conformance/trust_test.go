package conformance

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/driftproof/driftproof/internal/net/security"
)

// revokeAStranger revokes a certificate that no node uses, and waits until the door tells its clients.
func (w *world) revokeAStranger() {
	w.revokedNode(0, false)
	w.awaitRevocations(1)
}

// The client's file has the cluster's CA as another has issued it, and not that other.
func aCAThatIsNoRootIsTrusted(w *world) {
	text, err := os.ReadFile(w.cluster.CAFile())
	w.must(err)
	block, _ := pem.Decode(text)
	ca, err := x509.ParseCertificate(block.Bytes)
	w.must(err)
	_, rootKey, err := ed25519.GenerateKey(rand.Reader)
	w.must(err)
	ca.SignatureAlgorithm = x509.PureEd25519
	block.Bytes, err = x509.CreateCertificate(rand.Reader, ca, &x509.Certificate{Subject: pkix.Name{CommonName: "root"}}, ca.PublicKey, rootKey)
	w.must(err)
	file := filepath.Join(w.TempDir(), "issuing.pem")
	w.must(os.WriteFile(file, pem.EncodeToMemory(block), 0o600))

	w.revokeAStranger()
	d := w.driver(longLease, "DRIFTPROOF_CA="+file)
	d.acquire("dock")
	d.append("dock", "", "a").succeeds()
}

func joinedCAFilesMayEachHaveAByteOrderMark(w *world) {
	dir := w.TempDir()
	_, err := security.NewAuthority(dir, "other", time.Now())
	w.must(err)
	var joined []byte
	for _, file := range []string{security.FilesIn(dir).CA, w.cluster.CAFile()} {
		text, err := os.ReadFile(file)
		w.must(err)
		joined = fmt.Appendf(joined, "\uFEFF%s", text)
	}
	file := filepath.Join(dir, "joined.pem")
	w.must(os.WriteFile(file, joined, 0o600))
	w.driver(longLease, "DRIFTPROOF_CA="+file).acquire("dock")
}
