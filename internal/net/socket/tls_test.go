package socket

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"runtime"
	"testing"

	"github.com/driftproof/driftproof/internal/sys/prefetch"
)

func securePair(t *testing.T, near, far net.Conn) (client, server TLS) {
	t.Helper()
	public, private, _ := ed25519.GenerateKey(nil)
	cert, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, public, private)
	if err != nil {
		t.Fatal(err)
	}
	client = Secure(near, tls.Client, &tls.Config{InsecureSkipVerify: true})
	server = Secure(far, tls.Server, &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{cert}, PrivateKey: private}}})
	go func() { _, _ = server.Write([]byte{1}) }()
	if _, err := client.Write([]byte{1}); err != nil {
		t.Fatal(err)
	}
	for _, conn := range []TLS{client, server} {
		if _, err := conn.Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
	}
	return client, server
}

func TestTLSWritesWithoutWaitingAndGoesOnWhenTheSocketFills(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has writes that never wait")
	}
	near, far := pair(t)
	client, server := securePair(t, near, far)
	sent := make([]byte, 64<<20)
	_, _ = rand.Read(sent)
	w := client.(NowWriter)
	if n := w.WriteNow(sent[:100]); n != 100 {
		t.Fatalf("an empty socket took %d of 100 bytes", n)
	}
	rest := sent[100:]
	for refusals := 0; refusals < 3; { // nobody reads yet
		n := w.WriteNow(rest)
		if rest = rest[n:]; n == 0 {
			refusals++
		}
	}
	go func() {
		_, _ = client.Write(rest)
		_ = client.Close()
	}()
	if got, err := io.ReadAll(server); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("read %d of %d bytes, or other ones: %v", len(got), len(sent), err)
	}
}

// A new release of Go may rename them, which would cost only speed, and so go unnoticed.
func TestTLSStillHasTheFieldsThatAreFetchedAhead(t *testing.T) {
	near, far := pair(t)
	_, server := securePair(t, near, far)
	if missing := Footprint(server, new(prefetch.Set), new(prefetch.Set)); len(missing) > 0 {
		t.Fatalf("crypto/tls has no %v", missing)
	}
}
