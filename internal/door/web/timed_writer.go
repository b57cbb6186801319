package web

import (
	"net/http"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// stallLimit is how long a client may leave one piece of a reply untaken. A stuck one holds a page of events for
// each of its calls, or with a backup keeps disk space from being freed.
const stallLimit, writePiece = 2 * time.Minute, 128 << 10

// timedWriter fails a write that takes longer than stallLimit. The server's WriteTimeout cannot do
// that: it runs from the request's start, and so would end long polls and streams.
type timedWriter struct {
	http.ResponseWriter
	clock   clock.Clock
	written int64
}

func (w *timedWriter) Write(p []byte) (n int, err error) {
	for n < len(p) && err == nil {
		w.limit(func() {
			var more int
			more, err = w.ResponseWriter.Write(p[n:min(n+writePiece, len(p))])
			n += more
		})
	}
	w.written += int64(n)
	return n, err
}

// Flush implements http.Flusher, which Connect's streams need. The next write reports a failure.
func (w *timedWriter) Flush() {
	w.limit(func() { _ = http.NewResponseController(w.ResponseWriter).Flush() })
}

func (w *timedWriter) limit(write func()) {
	expired := make(chan struct{})
	timer := w.clock.AfterFunc(stallLimit, func() {
		defer close(expired)
		w.breakOff()
	})
	if write(); !timer.Stop() {
		<-expired // the response must not be touched once its handler has returned
	}
}

// breakOff fails every write from now on, so the client sees that the reply has no proper end.
func (w *timedWriter) breakOff() {
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Unix(1, 0))
}

// Unwrap is for http.ResponseController.
func (w *timedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
