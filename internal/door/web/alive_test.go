package web

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

func TestLivezFailsWhileAPartIsStuck(t *testing.T) {
	var (
		clk     clock.Manual
		lock    sync.Mutex
		waiting atomic.Int32
	)
	l := &liveness{clock: &clk, parts: []Part{{"the door", func() {}}, {"consensus", func() {
		waiting.Add(1)
		lock.Lock()
		defer lock.Unlock()
		waiting.Add(-1)
	}}}}
	ask := func() *httptest.ResponseRecorder {
		w := httptest.NewRecorder()
		l.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/livez", nil))
		return w
	}
	askWhileHeld := func(d time.Duration) <-chan *httptest.ResponseRecorder {
		lock.Lock()
		answer := make(chan *httptest.ResponseRecorder, 1)
		go func() { answer <- ask() }()
		for waiting.Load() == 0 {
			time.Sleep(time.Millisecond)
		}
		clk.Advance(d)
		return answer
	}

	answer := askWhileHeld(stuckAfter - time.Second)
	lock.Unlock()
	if w := <-answer; w.Code != http.StatusOK {
		t.Fatalf("a slow part gave %d", w.Code)
	}

	for _, w := range []*httptest.ResponseRecorder{<-askWhileHeld(stuckAfter), ask(), ask()} {
		if w.Code != http.StatusServiceUnavailable || !strings.Contains(w.Body.String(), "consensus has been stuck") {
			t.Fatalf("a stuck part gave %d: %s", w.Code, w.Body)
		}
	}
	if n := waiting.Load(); n != 1 {
		t.Errorf("%d checks wait for the part, not 1", n)
	}
	lock.Unlock()
	for ask().Code != http.StatusOK {
		time.Sleep(time.Millisecond)
	}
}
