package web

import (
	"net/http"
	"net/http/httptest"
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
