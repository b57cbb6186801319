package nodesim

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"time"

	"github.com/driftproof/driftproof/internal/net/security"
)

// secure makes the cluster's CA, if the run uses TLS. Certificates are the only files on the real disk.
func (c *cluster) secure() {
	w, dir := c.w, filepath.Join(c.w.dir, c.id)
	if !w.setup.TLS {
		return
	}
	var err error
	c.authority, err = security.NewAuthority(dir, c.id, epoch)
	w.must(err, "making a CA")
	pem, err := os.ReadFile(filepath.Join(dir, security.CAFile))
	w.must(err, "reading the CA")
	c.clientTLS = &tls.Config{RootCAs: x509.NewCertPool(), Time: w.observer.Wall}
	c.clientTLS.RootCAs.AppendCertsFromPEM(pem)
}

// certificate returns nil if the run has no TLS.
func (n *node) certificate(p *process) *security.Node {
	if n.c.authority == nil {
		return nil
	}
	w, dir, id := n.c.w, filepath.Join(n.c.w.dir, n.name), security.Identity{Cluster: n.c.id, Server: n.id}
	n.issued.Do(func() {
		w.must(n.c.authority.Issue(dir, id, []string{n.ip.String()}, epoch, 5*365*24*time.Hour), "issuing a certificate")
	})
	certificate, err := security.Load(security.FilesIn(dir), id, p)
	w.must(err, "loading a certificate")
	return certificate
}
