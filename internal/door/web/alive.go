package web

import (
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// stuckAfter is far longer than any load keeps a part from answering, since a node that fails /livez is restarted.
const stuckAfter = 10 * time.Second

// Part is something without which a node does no work.
type Part struct {
	Name string
	// Pass returns once the part is idle or has made progress. It must not wait for another node.
	Pass func()
}

// liveness serves /livez. Requests share one round of the parts, so those to a stuck node leave nothing behind.
type liveness struct {
	parts []Part
	clock clock.Clock

	mu      sync.Mutex
	awaited string // the part that the round is at, or "" between rounds
	stuck   bool
	judged  wake.GuardedSignal
}

func (l *liveness) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	l.mu.Lock()
	judged, stuck := l.judged.Wait(), l.stuck
	if l.awaited == "" {
		l.awaited = l.parts[0].Name
		go l.round()
	}
	l.mu.Unlock()
	if !stuck {
		select {
		case <-judged:
		case <-r.Context().Done():
			return
		}
	}
	l.mu.Lock()
	part, stuck := l.awaited, l.stuck
	l.mu.Unlock()
	if stuck {
		http.Error(w, fmt.Sprintf("%s has been stuck for over %v", part, stuckAfter), http.StatusServiceUnavailable)
		return
	}
	_, _ = w.Write([]byte("alive\n"))
}

func (l *liveness) round() {
	ended := false
	limit := l.clock.AfterFunc(stuckAfter, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if !ended {
			l.stuck = true
			l.judged.Fire()
		}
	})
	defer limit.Stop()
	for _, part := range l.parts {
		l.mu.Lock()
		l.awaited = part.Name
		l.mu.Unlock()
		part.Pass()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	ended, l.awaited, l.stuck = true, "", false
	l.judged.Fire()
}
