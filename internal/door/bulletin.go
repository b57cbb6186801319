package door

import (
	"bytes"
	"time"

	"github.com/driftproof/driftproof/internal/net/bulletin"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Newcomers estimates from those who ask for bulletins how large a fleet is starting. It is pure.
type Newcomers struct{ unserved backlog }

// perNewcomer is generous, since a client that waits too long loses little, and a crowd that dials again loses everything.
const perNewcomer, longestCrowd = 10 * time.Millisecond, 10 * time.Second

// Add counts so many, and returns the bulletin's Crowd.
func (n *Newcomers) Add(now clock.Instant, count int) time.Duration {
	ahead := n.unserved.add(0, now)
	n.unserved.add(min(time.Duration(count)*perNewcomer, longestCrowd-ahead), now)
	return ahead
}

// serveBulletin takes a connection to a TLS door that has begun in the clear, with these bytes.
func (c *conn) serveBulletin(first []byte) {
	d, request := c.door, append(make([]byte, 0, bulletin.MaxRequest), first...)
	for !bytes.Contains(request, []byte("\r\n\r\n")) {
		n, err := c.raw.Read(request[len(request):cap(request)])
		if request = request[:len(request)+n]; err != nil || len(request) == cap(request) {
			return
		}
	}
	nonce, ok := bulletin.ParseRequest(request)
	b, known := d.Bulletin()
	if !ok || !known || d.cfg.OnlyHTTP || d.cfg.Credentials == nil {
		return
	}
	// Anyone can ask, so signing has a bound. It does not wait behind handshakes, or clients would take the door for silent.
	d.handshakes.signers <- struct{}{}
	answer, err := b.Answer(nonce, d.cfg.Credentials.Sign)
	if <-d.handshakes.signers; err == nil {
		_, _ = c.raw.Write(answer) // the client asks again
	}
}

// Bulletin is what the door tells a client that has yet to send its key. A door that has heard no server cannot say that nothing is revoked.
func (d *Door) Bulletin() (b bulletin.Bulletin, known bool) {
	revocations, spared := d.Revocations(), d.upstream.DoorToSpare()
	d.mu.Lock()
	b.Welcome, b.Crowd = d.currentWelcome(), d.newcomers.Add(d.cfg.Clock.Now(), 1)
	d.mu.Unlock()
	b.Welcome.Revocations, b.Welcome.Spared, b.Current = revocations, spared, d.InTouch() && !d.upstream.JustWoke()
	return b, len(revocations.GetRevoked()) > 0 || d.ReachesAServer()
}
