package web

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

func TestAClientThatTakesNothingIsGivenUp(t *testing.T) {
	for _, http2 := range []bool{false, true} {
		clk, answered, ended := new(clock.Manual), make(chan struct{}), make(chan struct{})
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			defer close(ended)
			out := &timedWriter{ResponseWriter: w, clock: clk}
			out.Flush()
			<-answered
			for page := make([]byte, 1<<20); ; out.Flush() {
				if _, err := out.Write(page); err != nil {
					return
				}
			}
		}))
		server.EnableHTTP2 = http2
		server.StartTLS()
		resp, err := server.Client().Get(server.URL)
		if close(answered); err != nil {
			t.Fatal(err)
		}
		for waiting := true; waiting; {
			select {
			case <-ended:
				waiting = false
			case <-time.After(50 * time.Millisecond):
				clk.Advance(stallLimit)
			}
		}
		_ = resp.Body.Close()
		server.Close()
	}
}

// slowReply takes a second for each 10 kB.
type slowReply struct {
	http.ResponseWriter
	clock   *clock.Manual
	expired atomic.Bool
}

func (w *slowReply) Write(p []byte) (int, error) {
	w.clock.Advance(time.Duration(len(p)) * time.Second / 10_000)
	return len(p), nil
}

func (w *slowReply) SetWriteDeadline(time.Time) error {
	w.expired.Store(true)
	return nil
}

func TestAClientThatTakesALargeReplySlowlyIsKept(t *testing.T) {
	w := &slowReply{clock: new(clock.Manual)}
	if n, err := (&timedWriter{ResponseWriter: w, clock: w.clock}).Write(make([]byte, 4<<20)); n != 4<<20 || err != nil || w.expired.Load() {
		t.Errorf("it took %d bytes, and then %v; it was cut off: %v", n, err, w.expired.Load())
	}
}
