package security

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
)

// Identity is who a certificate says that a node is. It stands in a URI name of the certificate:
// driftproof://server/ID/CLUSTER or driftproof://gateway/CLUSTER.
type Identity struct {
	Cluster string
	// Server is the member's id, or 0 for a gateway.
	Server uint64
}

const uriScheme = "driftproof"

func (id Identity) String() string {
	if id.Server == 0 {
		return fmt.Sprintf("a gateway of cluster %q", id.Cluster)
	}
	return fmt.Sprintf("server %d of cluster %q", id.Server, id.Cluster)
}

func (id Identity) uri() *url.URL {
	if id.Server == 0 {
		return &url.URL{Scheme: uriScheme, Host: "gateway", Path: "/" + id.Cluster}
	}
	return &url.URL{Scheme: uriScheme, Host: "server", Path: fmt.Sprintf("/%d/%s", id.Server, id.Cluster)}
}

// Holder returns the number by which a certificate is barred, along with all that its node has had or will have. It is the node's
// id. A gateway has none, so it gets one from its first certificate's serial number, which Renew passes on in the subject.
func Holder(id Identity, cert *x509.Certificate) uint64 {
	if id.Server != 0 {
		return id.Server
	}
	sum := sha256.Sum256([]byte(firstSerial(cert)))
	return binary.LittleEndian.Uint64(sum[:]) | 1<<63 // which no id has
}

// HolderName is how clients know a holder. It includes the cluster, since one CA may serve several.
func HolderName(cluster string, holder uint64) string { return fmt.Sprintf("%d/%s", holder, cluster) }

// HolderNameOf returns the HolderName of a certificate, or "" if it is not a node's.
func HolderNameOf(cert *x509.Certificate) string {
	id, err := IdentityOf(cert)
	if err != nil {
		return ""
	}
	return HolderName(id.Cluster, Holder(id, cert))
}

func firstSerial(cert *x509.Certificate) string {
	if cert.Subject.SerialNumber != "" && slices.Contains(cert.Subject.Organization, organization) { // another CA may give all the same one
		return cert.Subject.SerialNumber
	}
	return cert.SerialNumber.Text(16)
}

// IdentityOf returns the identity in a certificate, which it does not verify.
func IdentityOf(cert *x509.Certificate) (Identity, error) {
	for _, u := range cert.URIs {
		id := Identity{Cluster: strings.TrimPrefix(u.Path, "/")}
		if u.Host == "server" {
			var number string
			number, id.Cluster, _ = strings.Cut(id.Cluster, "/")
			id.Server, _ = strconv.ParseUint(number, 10, 64)
		}
		if id.uri().String() == u.String() {
			return id, nil
		}
	}
	return Identity{}, fmt.Errorf("the certificate of %q is not a node's: it has no URI name such as %s",
		cert.Subject.CommonName, Identity{Cluster: "CLUSTER", Server: 1}.uri())
}
