package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// activity is a kind of background work. Those that matter more come first.
type activity int

const (
	following activity = iota
	logging
	indexing
	sealing
	abandoning
	copying
	finding
	rescuing
	refilling
	repairing
	fetching
	archiving
	droppingLog
	merging
	mergingRuns
	erasingRuns
	reclaiming
	expiring
	activities
)

var activityNames = [activities]string{
	logging: sets.StoreBundles, indexing: sets.ReadHistory, sealing: sets.SealHistory, abandoning: "set aside a run that the log has lost",
	copying: "copy history", finding: "complete its history", refilling: "repair its bundle log", repairing: "repair its history",
	fetching: sets.ReadArchive, archiving: sets.WriteArchive, droppingLog: "free its bundle log", merging: "merge runs",
	following: "follow the cluster's log", rescuing: "shorten its Raft log", mergingRuns: "merge runs further",
	erasingRuns: "erase trimmed events", reclaiming: "free the space of trimmed events", expiring: "apply the retention rules",
}

// problems holds why each activity last failed, until it next succeeds.
type problems struct {
	logger *slog.Logger
	mu     sync.Mutex
	texts  [activities]string
	// backlogs says since when some activities have had work waiting.
	backlogs map[activity]clock.Instant
}

// report notes how an activity went, and returns err.
func (p *problems) report(j activity, err error) error {
	// Shutting down or losing the leadership is nothing that is wrong with the storage node.
	if errors.Is(err, context.Canceled) || pb.CodeOf(err) == pb.Code_CODE_UNAVAILABLE {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	switch failing := p.texts[j] != ""; {
	case err != nil:
		if !failing {
			p.logger.Warn("cannot "+activityNames[j]+"; trying again", "error", err)
		}
		p.texts[j] = strings.ToValidUTF8(fmt.Sprintf("cannot %s: %v", activityNames[j], err), "?")
	case failing:
		p.logger.Info("can " + activityNames[j] + " again")
		p.texts[j] = ""
	}
	return err
}

func (p *problems) first() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return cmp.Or(p.texts[:]...)
}

func (p *problems) of(a activity) string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.texts[a]
}

func (p *problems) any(of ...activity) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.ContainsFunc(of, func(a activity) bool { return p.texts[a] != "" })
}
