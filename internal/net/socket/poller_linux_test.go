package socket

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

func newPoller(t *testing.T, afterRound func()) *Poller {
	p := NewPoller(PollerConfig{Period: time.Millisecond, AfterRound: afterRound})
	t.Cleanup(p.Close)
	return p
}

// copyPolled has the poller take conn, and copies what stream then reads. The channel gives how that ended.
func copyPolled(t *testing.T, p *Poller, conn net.Conn, stream io.Reader, to io.Writer) <-chan error {
	t.Helper()
	end, ended := make(chan error, 1), false
	if !p.Take(conn, func(bool) bool {
		if ended {
			return false
		}
		if _, err := io.Copy(to, struct{ io.Reader }{stream}); !errors.Is(err, ErrDrained) {
			ended = true
			end <- err
		}
		return false
	}) {
		t.Fatal("the poller did not take a socket")
	}
	t.Cleanup(func() { _ = conn.Close() })
	return end
}

func TestAPollerReadsEveryByteOfEveryConnectionAndThenItsEnd(t *testing.T) {
	p := newPoller(t, func() {})
	var all sync.WaitGroup
	for i := range 3 * readShare {
		near, far := pair(t)
		stream := near
		if i%2 == 0 {
			far, stream = securePair(t, far, near)
		}
		sent, got := make([]byte, 1+i*i*i%(3*aloneBytes)), new(bytes.Buffer)
		_, _ = rand.Read(sent)
		_, _ = far.Write(sent[:1]) // before the poller has it
		end := copyPolled(t, p, near, stream, got)
		all.Go(func() {
			for rest, n := sent[1:], 1; len(rest) > 0; n *= 2 {
				written, _ := far.Write(rest[:min(n, len(rest))])
				rest = rest[written:]
			}
			_ = far.Close()
			if err := <-end; err != nil || !bytes.Equal(got.Bytes(), sent) {
				t.Errorf("connection %d gave %d of %d bytes, or other ones: %v", i, got.Len(), len(sent), err)
			}
		})
	}
	all.Wait()
}

// gate blocks its writer until it is opened, and says when one has come.
type gate struct{ reached, opened chan struct{} }

func (g gate) Write(p []byte) (int, error) {
	select {
	case g.reached <- struct{}{}:
	case <-g.opened:
	}
	<-g.opened
	return len(p), nil
}

func TestTheEndIsSeenWhenItComesTogetherWithTheLastBytes(t *testing.T) {
	near, far := pair(t)
	g := gate{make(chan struct{}), make(chan struct{})}
	end := copyPolled(t, newPoller(t, func() {}), near, near, g)
	_, _ = far.Write([]byte{1})
	<-g.reached
	_, _ = far.Write([]byte{2})
	_ = far.Close()
	for !HungUp(near) {
		time.Sleep(time.Millisecond)
	}
	close(g.opened)
	if err := <-end; err != nil {
		t.Fatal(err)
	}
}

// slowAfter is a gate once it has taken so many bytes.
type slowAfter struct {
	gate
	left int
}

func (s *slowAfter) Write(p []byte) (int, error) {
	if s.left <= 0 {
		return s.gate.Write(p)
	}
	s.left -= len(p)
	return len(p), nil
}

func TestAFloodHoldsUpNoOtherConnection(t *testing.T) {
	g := gate{make(chan struct{}), make(chan struct{})}
	flooded, flooder := pair(t)
	near, far := pair(t)
	var flooding atomic.Bool
	first := make(chan struct{}, 2)
	p := newPoller(t, func() {
		if !flooding.Load() {
			first <- struct{}{}
		}
	})
	copyPolled(t, p, flooded, flooded, &slowAfter{g, roundBytes})
	end := copyPolled(t, p, near, near, io.Discard)
	defer close(g.opened)
	<-first
	<-first
	flooding.Store(true)
	_, _ = flooder.Write(make([]byte, 3*roundBytes))
	<-g.reached
	_ = far.Close()
	if err := <-end; err != nil {
		t.Fatal(err)
	}
}

func TestAPolledWriteWaitsForRoomOrForClose(t *testing.T) {
	near, far := pair(t)
	end := copyPolled(t, newPoller(t, func() {}), near, near, io.Discard)
	sent, failed := make([]byte, 32<<20), make(chan error, 1)
	_, _ = rand.Read(sent)
	go func() {
		var err error
		for err == nil {
			_, err = near.Write(sent)
		}
		failed <- err
	}()
	got := make([]byte, len(sent))
	if _, err := io.ReadFull(far, got); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("other bytes arrived: %v", err)
	}
	if HungUp(near) || near.Close() != nil || !HungUp(near) {
		t.Error("HungUp does not follow Close")
	}
	if writing, reading := <-failed, <-end; !errors.Is(writing, net.ErrClosed) || !errors.Is(reading, net.ErrClosed) {
		t.Errorf("after Close, the writer got %v and the reader %v", writing, reading)
	}
}

func TestOnlyManyQuietConnectionsAreACrowd(t *testing.T) {
	for _, c := range []struct {
		connections int
		gap         time.Duration // between packets
		want        bool
	}{{1000, 100 * time.Microsecond, true}, {1000, time.Millisecond, false}, {50, 20 * time.Microsecond, false}} {
		var crowd crowd
		heard, now := make([]clock.Instant, c.connections), clock.Instant(time.Hour)
		for i := range 10000 {
			now = now.Add(c.gap)
			crowd.note(&heard[i%len(heard)], now)
		}
		if crowd.present(now) != c.want || crowd.present(now.Add(2*crowdPeriod)) {
			t.Errorf("%+v: the crowd lasts until %v from the last packet", c, crowd.until.Sub(now))
		}
	}
}
