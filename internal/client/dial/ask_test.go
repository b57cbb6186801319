package dial

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// doorsByLetter reaches doors whose names say what they do: "a" answers, "s" is silent, "h" hangs up and "r" refuses the connection.
func doorsByLetter(t *testing.T) *Access {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{DNSNames: []string{"door"}, NotAfter: time.Now().Add(time.Hour)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		t.Fatal(err)
	}
	leaf, err := x509.ParseCertificate(der)
	if err != nil {
		t.Fatal(err)
	}
	roots := x509.NewCertPool()
	roots.AddCert(leaf)
	config := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}}, SessionTicketsDisabled: true}
	return &Access{TLS: &tls.Config{RootCAs: roots, ServerName: "door"}, Dialer: func(_ context.Context, addr string) (net.Conn, error) {
		if addr[0] == 'r' {
			return nil, syscall.ECONNREFUSED
		}
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			switch addr[0] {
			case 'a':
				door := tls.Server(far, config)
				_, _ = door.Read(make([]byte, 4096))
				_, _ = io.WriteString(door, "HTTP/1.0 200 OK\r\n\r\n")
			case 's':
				_, _ = io.Copy(io.Discard, far)
			}
		}()
		return near, nil
	}}
}

func TestTooFewAnswersDoOnlyIfTheOtherAddressesAreAbsent(t *testing.T) {
	for doors, starts := range map[string]bool{
		"ar": true, "arr": true, "aas": true, "aah": true, "aar": true, "aaas": true, "aaass": true,
		"as": false, "ah": false, "asr": false, "ass": false, "aass": false,
	} {
		t.Run(doors, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var addrs []string
				for i, letter := range doors {
					addrs = append(addrs, string(letter)+":"+string('1'+rune(i)))
				}
				began := time.Now()
				err := doorsByLetter(t).LearnRevoked(t.Context(), clock.System{}, addrs)
				took := time.Since(began)
				if starts && (err != nil || took >= silentAfter) {
					t.Fatalf("got %v after %v, want a start that waits out no door", err, took)
				}
				if !starts && (err == nil || !strings.Contains(err.Error(), "the key was not sent, since too few addresses") || took < longestAsk) {
					t.Fatalf("got %v after %v, want the refusal after %v or more", err, took, longestAsk)
				}
			})
		})
	}
}
