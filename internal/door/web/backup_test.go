package web

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

func TestAFailedBackupSaysSoIfItsReplyCannotBeBrokenOff(t *testing.T) {
	c := Config{Clock: new(clock.Manual), Logger: slog.New(slog.DiscardHandler)}
	c.Backup = func(_ context.Context, _ func(context.Context, *pb.Request) error, _ backup.Request, w io.Writer) error {
		_, _ = w.Write([]byte("a beginning"))
		return errors.New("a node has gone")
	}
	w := httptest.NewRecorder() // which has no deadlines
	c.serveBackup(w, httptest.NewRequestWithContext(t.Context(), http.MethodPost, backup.Path, nil))
	reply := w.Result()
	defer reply.Body.Close()
	if said := reply.Trailer.Get(backup.ErrorTrailer); said != "a node has gone" {
		t.Errorf("the trailer says %q", said)
	}
}

func TestOverHTTP10OnlyACallerThatChecksGetsABackup(t *testing.T) {
	c := Config{Clock: new(clock.Manual), Logger: slog.New(slog.DiscardHandler)}
	c.Backup = func(context.Context, func(context.Context, *pb.Request) error, backup.Request, io.Writer) error {
		return nil
	}
	for target, want := range map[string]int{backup.Path: http.StatusHTTPVersionNotSupported, backup.Reach{}.Target(): http.StatusOK} {
		w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, target, nil)
		r.ProtoMinor = 0
		if c.serveBackup(w, r); w.Code != want {
			t.Errorf("%s was answered %d", target, w.Code)
		}
	}
}
