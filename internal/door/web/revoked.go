package web

import (
	"context"
	"net/http"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// recheckEvery is how long a reply goes on before its key is checked again.
const recheckEvery = 100 * time.Millisecond

// whileValid is authenticated for a reply that the door makes by itself over a long time, such as a
// backup or a profile. Once the key is revoked, the reply's writes fail and its request is cancelled.
func whileValid(authenticate func(context.Context, string) (*pb.Key, error), c clock.Clock, next http.Handler) http.Handler {
	return authenticated(authenticate, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		out := &revocable{ResponseWriter: w, clock: c, checked: c.Now(), pause: recheckEvery, check: func() error {
			_, err := authenticate(ctx, bearer(r))
			if pb.CodeOf(err) != pb.Code_CODE_UNAUTHENTICATED {
				return nil // a backup must not fail because the cluster does
			}
			cancel()
			return err
		}}
		if next.ServeHTTP(out, r.WithContext(ctx)); out.refusal != nil && !out.began {
			http.Error(w, out.refusal.Error(), http.StatusUnauthorized)
		}
	}))
}

type revocable struct {
	http.ResponseWriter
	clock clock.Clock
	check func() error

	checked clock.Instant
	pause   time.Duration
	refusal error
	began   bool
}

func (w *revocable) Write(p []byte) (int, error) {
	if now := w.clock.Now(); w.refusal == nil && now.Sub(w.checked) >= w.pause {
		w.refusal = w.check()
		// While no server answers, the checks must not take most of the time.
		w.checked = w.clock.Now()
		w.pause = max(recheckEvery, 4*w.checked.Sub(now))
	}
	if w.refusal != nil {
		return 0, w.refusal
	}
	w.began = true
	return w.ResponseWriter.Write(p)
}

func (w *revocable) WriteHeader(status int) {
	if w.refusal == nil {
		w.began = true
		w.ResponseWriter.WriteHeader(status)
	}
}

// Unwrap is for http.ResponseController.
func (w *revocable) Unwrap() http.ResponseWriter { return w.ResponseWriter }
