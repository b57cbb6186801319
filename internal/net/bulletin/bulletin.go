// Package bulletin is what a door tells a new client before any handshake: which certificates are revoked, and where the doors are.
//
// The client asks in the clear, on the door's port, with a nonce. The door signs both with the key of its certificate, so the answer is
// as good as one over TLS, and cannot be replayed. docs/reference/http-api.md has the format. See journal/asking-before-the-key.md.
package bulletin

import (
	"bytes"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/pb"
)

const (
	// MaxRequest bounds what a door reads.
	MaxRequest = 1 << 10
	// MaxAnswer bounds what a client reads.
	MaxAnswer = 256 << 10

	// Header asks for the unsigned text of a bulletin at /revoked, over TLS. Any value will do.
	Header = "Driftproof-Bulletin"

	requestHead = "GET /bulletin/"
	// signedHead has the format's version, and keeps a signature from passing for one of TLS.
	signedHead = "driftproof bulletin 1\n"
)

// A Nonce is new for each request.
type Nonce [16]byte

// Bulletin is what a door says.
type Bulletin struct {
	// Welcome has only the revoked holders, the doors, the servers, their zones, the slow doors and the spared one.
	Welcome *pb.Welcome
	// Current says that the door hears a leader, and so knows of the latest revocations.
	Current bool
	// Crowd is how long the doors may take for the clients that have lately asked this one. Silence means nothing meanwhile.
	Crowd time.Duration
	// Signer is the door's security.HolderName. It is not part of the text.
	Signer string
}

// NewRequest returns a request and its nonce.
func NewRequest() (request []byte, n Nonce) {
	_, _ = rand.Read(n[:]) // it never fails
	return fmt.Appendf(nil, "%s%x HTTP/1.0\r\n\r\n", requestHead, n), n
}

// ParseRequest returns the nonce, if the bytes are a request for a bulletin.
func ParseRequest(request []byte) (n Nonce, ok bool) {
	rest, ok := bytes.CutPrefix(request, []byte(requestHead))
	digits, _, _ := bytes.Cut(rest, []byte(" "))
	if !ok || len(digits) != hex.EncodedLen(len(n)) {
		return n, false
	}
	_, err := hex.Decode(n[:], digits)
	return n, err == nil
}

func signed(n Nonce, text string) []byte { return fmt.Appendf(nil, "%s%x\n%s", signedHead, n, text) }

// Text has a word and a value on each line.
func (b Bulletin) Text() string {
	var text strings.Builder
	add := func(word string, values ...string) {
		for _, value := range values {
			if value != "" && !strings.ContainsAny(value, "\r\n") {
				text.WriteString(word + " " + value + "\n")
			}
		}
	}
	w := b.Welcome
	if b.Current {
		add("current", "yes")
	}
	if ms := b.Crowd.Milliseconds(); ms > 0 {
		add("crowd", strconv.FormatInt(ms, 10))
	}
	add("revoked", w.GetRevocations().GetRevoked()...)
	add("door", w.GetDoors()...)
	add("server", w.GetServers()...)
	add("slow", w.GetSlow()...)
	add("spared", w.GetSpared())
	for addr, zone := range w.GetZones() {
		add("zone", addr+" "+zone)
	}
	return text.String()
}

// Parse reads the text, and passes over the words that it does not know. A door of 0.6.0 gives only the revoked holders, with no word.
func Parse(text string) *Bulletin {
	w := &pb.Welcome{Revocations: new(pb.Revocations), Zones: map[string]string{}}
	b := &Bulletin{Welcome: w}
	for line := range strings.SplitSeq(text, "\n") {
		word, value, worded := strings.Cut(line, " ")
		if !worded && line != "" {
			word, value = "revoked", line
		}
		switch word {
		case "current":
			b.Current = true
		case "crowd":
			ms, _ := strconv.ParseUint(value, 10, 32) // it is only advice
			b.Crowd = time.Duration(ms) * time.Millisecond
		case "revoked":
			w.Revocations.Revoked = append(w.Revocations.Revoked, value)
		case "door":
			w.Doors = append(w.Doors, value)
		case "server":
			w.Servers = append(w.Servers, value)
		case "slow":
			w.Slow = append(w.Slow, value)
		case "spared":
			w.Spared = value
		case "zone":
			addr, zone, _ := strings.Cut(value, " ")
			w.Zones[addr] = zone
		}
	}
	return b
}

// Answer returns the whole answer to a request. sign is as security.Node.Sign.
func (b Bulletin) Answer(n Nonce, sign func(message []byte) (signature []byte, chain [][]byte, err error)) ([]byte, error) {
	text := b.Text()
	signature, chain, err := sign(signed(n, text))
	answer := base64.StdEncoding.AppendEncode([]byte("HTTP/1.0 200 OK\r\n\r\n"), signature)
	for _, certificate := range chain {
		answer = base64.StdEncoding.AppendEncode(append(answer, ' '), certificate)
	}
	return append(append(answer, '\n'), text...), err
}

var errNone = errors.New("the answer is no node's bulletin")

// Verify checks an answer as TLS would check the door: its certificate must be valid by these options, which name the door's host.
func Verify(answer []byte, n Nonce, options x509.VerifyOptions) (*Bulletin, error) {
	_, body, _ := strings.Cut(string(answer), "\r\n\r\n")
	proof, text, _ := strings.Cut(body, "\n")
	fields := strings.Fields(proof)
	if len(fields) < 2 {
		return nil, errNone
	}
	var coded []byte
	signature, err := base64.StdEncoding.DecodeString(fields[0])
	for i := 1; err == nil && i < len(fields); i++ {
		coded, err = base64.StdEncoding.AppendDecode(coded, []byte(fields[i]))
	}
	chain, unparsed := x509.ParseCertificates(coded)
	if err != nil || unparsed != nil || len(chain) == 0 {
		return nil, errNone
	}
	b := Parse(text)
	if b.Signer = security.HolderNameOf(chain[0]); b.Signer == "" {
		return nil, errNone
	}
	if err := security.CheckSigned(signed(n, text), signature, chain, options); err != nil {
		return nil, err
	}
	return b, nil
}

// Cluster returns the id of the signer's cluster.
func (b *Bulletin) Cluster() string {
	_, cluster, _ := strings.Cut(b.Signer, "/")
	return cluster
}
