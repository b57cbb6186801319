package lab

import (
	"os"
	"path/filepath"

	"github.com/driftproof/driftproof/internal/testing/lab/bucket"
)

// openArchive sets h.archive, if the scenario has one: to a mock of S3 that this process serves, or else to a folder.
func (h *host) openArchive(cluster string) error {
	history := h.scenario.History
	if history.BucketDelay.Duration == 0 {
		if !history.HasArchive() {
			return nil
		}
		h.archive = filepath.Join(h.data(), "archive")
		return os.MkdirAll(filepath.Join(h.archive, cluster), 0o700)
	}
	h.bucket = bucket.New(history.BucketDelay.Duration)
	address, server, err := h.bucket.Listen()
	if err == nil {
		h.archive, h.closers = address, append(h.closers, server)
	}
	return err
}

// useArchive tells the nodes of the archive, if there is one.
func (h *host) useArchive() {
	if h.archive == "" {
		return
	}
	for _, p := range h.with(serverRole, storageRole) {
		p.args = append(p.args, "--archive", h.archive, "--archive-after", h.scenario.History.KeepLocal().String())
		p.env = append(p.env, bucket.Env()...)
	}
}
