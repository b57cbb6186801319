package security

import (
	"crypto/x509"
	"fmt"
	"net/url"
	"testing"
)

// A name gives an identity only if it is the very name that the identity would be issued.
func FuzzIdentity(f *testing.F) {
	f.Add("driftproof://server/3/prod")
	f.Add("driftproof://gateway/prod")
	f.Fuzz(func(t *testing.T, name string) {
		u, err := url.Parse(name)
		if err != nil {
			return
		}
		id, err := IdentityOf(&x509.Certificate{URIs: []*url.URL{u}})
		if err != nil {
			return
		}
		want := fmt.Sprintf("driftproof server /%d/%s", id.Server, id.Cluster)
		if id.Server == 0 {
			want = "driftproof gateway /" + id.Cluster
		}
		if u.Scheme+" "+u.Host+" "+u.Path != want || u.User != nil || u.RawQuery != "" || u.Fragment != "" {
			t.Fatalf("%q was taken for %v", name, id)
		}
	})
}
