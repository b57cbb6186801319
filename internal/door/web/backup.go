package web

import (
	"context"
	"io"
	"net/http"

	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/pb"
)

// BackupFunc writes a backup of the cluster. It commits its commands through commit.
type BackupFunc func(ctx context.Context, commit func(context.Context, *pb.Request) error, want backup.Request, w io.Writer) error

func (c Config) serveBackup(w http.ResponseWriter, r *http.Request) {
	if c.Backup == nil {
		http.Error(w, "a gateway holds no data: ask a server for the backup", http.StatusNotFound)
		return
	}
	want, err := backup.ParseRequest(r.URL.Query())
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	if !want.Checked && !r.ProtoAtLeast(1, 1) {
		http.Error(w, "over HTTP/1.0, a backup that fails would look complete: use HTTP/1.1, in any proxy too, or `driftproof backup`", http.StatusHTTPVersionNotSupported)
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Trailer", backup.ErrorTrailer)
	out := &timedWriter{ResponseWriter: w, clock: c.Clock}
	err = c.Backup(r.Context(), func(ctx context.Context, req *pb.Request) error {
		_, err := c.Door.Call(ctx, keyOf(ctx), req)
		return err
	}, want, flushing{out})
	logger := c.Logger.With("key", keyOf(r.Context()).GetName(), "to", r.RemoteAddr, "bytes", out.written)
	switch code := pb.CodeOf(err); {
	case err == nil:
		logger.Info("sent a backup")
		return
	case out.written > 0:
		if w.Header().Set(backup.ErrorTrailer, err.Error()); !want.Checked {
			out.Flush()
			out.breakOff()
		}
	case code == pb.Code_CODE_UNAUTHENTICATED || code == pb.Code_CODE_DENIED:
		http.Error(w, err.Error(), http.StatusForbidden)
	case code == pb.Code_CODE_CONFLICT:
		http.Error(w, err.Error(), http.StatusConflict)
	default:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
	logger.Warn("a backup failed", "error", err)
}

// flushing sends each write at once. A backup's are large, but for its signs of progress.
type flushing struct{ to *timedWriter }

func (f flushing) Write(b []byte) (int, error) {
	defer f.to.Flush()
	return f.to.Write(b)
}
