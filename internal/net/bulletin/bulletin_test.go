package bulletin

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"net/url"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/pb"
)

var told = Bulletin{Current: true, Crowd: time.Second, Welcome: &pb.Welcome{Doors: []string{"g:1", "h:1"}, Servers: []string{"s:1"}, Slow: []string{"h:1"}, Spared: "s:1",
	Zones: map[string]string{"g:1": "north"}, Revocations: &pb.Revocations{Revoked: []string{"9/ours"}}}}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// answerOf returns the answer of server 2, and the options under which it passes.
func answerOf(key crypto.Signer, n Nonce) ([]byte, x509.VerifyOptions) {
	template := &x509.Certificate{DNSNames: []string{"door"}, NotAfter: time.Now().Add(time.Hour), URIs: []*url.URL{must(url.Parse("driftproof://server/2/ours"))}}
	der := must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	cert := &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: must(x509.ParseCertificate(der))}
	roots := x509.NewCertPool()
	roots.AddCert(cert.Leaf)
	return must(told.Answer(n, func(m []byte) ([]byte, [][]byte, error) { return security.SignWith(cert, m) })), x509.VerifyOptions{Roots: roots, DNSName: "door"}
}

func TestOnlyAFreshWholeBulletinOfTheRightDoorPasses(t *testing.T) {
	_, edwards, _ := ed25519.GenerateKey(nil)
	for _, key := range []crypto.Signer{must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), must(rsa.GenerateKey(rand.Reader, 2048)), edwards} {
		request, nonce := NewRequest()
		heard, _ := ParseRequest(request)
		answer, options := answerOf(key, heard)
		if b := must(Verify(answer, nonce, options)); !b.Current || b.Crowd != told.Crowd || b.Signer != "2/ours" || b.Cluster() != "ours" || !proto.Equal(b.Welcome, told.Welcome) {
			t.Errorf("got %+v", b)
		}
		_, later := NewRequest()
		refuse := func(what string, answer []byte, n Nonce, options x509.VerifyOptions) {
			if _, err := Verify(answer, n, options); err == nil {
				t.Errorf("with a key of type %T, a bulletin passes %s", key, what)
			}
		}
		refuse("again", answer, later, options)
		refuse("without its revocation", bytes.Replace(answer, []byte("revoked 9/ours\n"), nil, 1), nonce, options)
		refuse("for another host", answer, nonce, x509.VerifyOptions{Roots: options.Roots, DNSName: "other"})
		refuse("under another CA", answer, nonce, x509.VerifyOptions{Roots: x509.NewCertPool(), DNSName: "door"})
	}
}

func FuzzBulletin(f *testing.F) {
	request, nonce := NewRequest()
	answer, options := answerOf(must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), nonce)
	f.Add(request)
	f.Add(answer)
	f.Fuzz(func(t *testing.T, input []byte) {
		ParseRequest(input)
		Parse(string(input))
		if b, err := Verify(input, nonce, options); err == nil && !proto.Equal(b.Welcome, told.Welcome) {
			t.Fatalf("a changed bulletin passes: %+v", b)
		}
	})
}
