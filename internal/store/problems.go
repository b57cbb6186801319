package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/driftproof/driftproof/internal/pb"
)

// job is a kind of background work. Those that matter more come first.
type job int

const (
	sealing job = iota
	repairing
	scrubbing
	archiving
	merging
	reclaiming
	expiring
	jobs
)

var jobNames = [jobs]string{
	sealing: "seal new history", repairing: "repair its history", scrubbing: "check its archived history",
	archiving: "archive old history", merging: "merge runs", reclaiming: "free the space of trimmed events",
	expiring: "apply the retention rules",
}

// problems holds why each job last failed, until it next succeeds.
type problems struct {
	logger *slog.Logger
	mu     sync.Mutex
	texts  [jobs]string
}

// report notes how a job went, and returns err.
func (p *problems) report(j job, err error) error {
	// Shutting down or losing the leadership is nothing that is wrong with the store.
	if errors.Is(err, context.Canceled) || pb.CodeOf(err) == pb.Code_CODE_UNAVAILABLE {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	switch failing := p.texts[j] != ""; {
	case err != nil:
		if !failing {
			p.logger.Warn("cannot "+jobNames[j]+"; trying again", "error", err)
		}
		p.texts[j] = fmt.Sprintf("cannot %s: %v", jobNames[j], err)
	case failing:
		p.logger.Info("can " + jobNames[j] + " again")
		p.texts[j] = ""
	}
	return err
}

func (p *problems) first() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return cmp.Or(p.texts[:]...)
}
