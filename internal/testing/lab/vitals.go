package lab

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/testing/lab/report"
)

const (
	mib           = 1 << 20
	scrapeTimeout = 3 * time.Second
)

// checkup is what a node said of itself at the start of the timed part, or after its end.
type checkup struct {
	Node  string
	Final bool
	report.Vitals
}

// examine notes the vitals of each of this host's nodes that answers.
func (h *host) examine(ctx context.Context, final bool) {
	var all sync.WaitGroup
	for _, p := range h.own(nodeRoles...) {
		l := p.life.Load()
		if l == nil || l.PID() == 0 || l.paused.Load() {
			continue
		}
		all.Go(func() {
			asked := time.Now()
			if m, err := h.access.scrape(ctx, p.door); err == nil {
				h.journal.add(entry{Checkup: &checkup{p.name, final, report.Vitals{
					UpS: time.Since(l.began).Seconds(), RSSMiB: m["process_resident_memory_bytes"] / mib, HeapGoalMiB: m["go_memstats_next_gc_bytes"] / mib,
					Goroutines: m["go_goroutines"], OpenFiles: m["process_open_fds"], ArchivedMiB: m["driftproof_archived_bytes"] / mib,
					Runs: m["driftproof_runs"], MetricsMs: float64(time.Since(asked).Milliseconds()),
				}}})
			}
		})
	}
	all.Wait()
}

// scrape returns a node's metrics.
func (a access) scrape(ctx context.Context, door string) (map[string]float64, error) {
	secure, err := a.tls()
	if err != nil {
		return nil, err
	}
	scheme := map[bool]string{true: "http://", false: "https://"}[secure == nil]
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+door+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	if a.Key != "" {
		req.Header.Set("Authorization", "Bearer "+a.Key)
	}
	client := http.Client{Timeout: scrapeTimeout, Transport: &http.Transport{TLSClientConfig: secure, DisableKeepAlives: true}}
	resp, err := client.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	if err == nil && resp.StatusCode != http.StatusOK {
		err = errors.New(resp.Status)
	}
	metrics := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) == 2 {
			metrics[fields[0]], _ = strconv.ParseFloat(fields[1], 64)
		}
	}
	return metrics, err
}

// folderBytes adds up the files below a folder, but for those that go away meanwhile.
func folderBytes(dir string) (sum int64) {
	_ = filepath.WalkDir(dir, func(_ string, e fs.DirEntry, err error) error {
		if err == nil {
			if info, err := e.Info(); err == nil {
				sum += info.Size()
			}
		}
		return nil
	})
	return sum
}

// rebuild is a wiped server's way back, from its start until it had caught up.
type rebuild struct {
	Start, End    time.Time
	Bytes, Events uint64 // of the sealed history that it then had
}

// timeRebuild counts a server as caught up once it votes, and has applied what the cluster had at the look before.
// It does both long before it has the indexes of a past, so with one it must also report no problem.
func (h *host) timeRebuild(ctx context.Context, p *process) {
	l, goal := p.life.Load(), uint64(0)
	for sleep(ctx, observeEvery) && l.PID() != 0 {
		asking, cancel := context.WithTimeout(ctx, observeTimeout)
		status, _ := h.client.Admin().Status(asking) // no answer leaves no members
		cancel()
		if i := slices.IndexFunc(status.Members, func(m driftproof.MemberStatus) bool {
			return m.ID == p.id() && (m.Role == "follower" || m.Role == "leader") && goal > 0 && m.AppliedIndex >= goal &&
				(m.Problem == "" || h.scenario.History.Past.Duration == 0)
		}); i >= 0 {
			h.say("%s has caught up after %v", p.name, time.Since(l.began).Round(time.Millisecond))
			h.journal.add(entry{Rebuild: &rebuild{l.began, time.Now(), status.Members[i].SealedBytes, status.Members[i].SealedEvents}})
			return
		}
		for _, m := range status.Members {
			goal = max(goal, m.AppliedIndex)
		}
	}
}

// fillNodes leaves out the nodes that did not answer both times.
func (r *run) fillNodes(out *report.Report) {
	out.Nodes = []report.Node{}
	first := map[string]report.Vitals{}
	for _, c := range r.checkups {
		if start, seen := first[c.Node]; !c.Final && !seen { // a host that comes back after a power cut looks again
			first[c.Node] = c.Vitals
		} else if c.Final && seen {
			out.Nodes = append(out.Nodes, report.Node{Name: c.Node, Start: start, End: c.Vitals})
		}
	}
	slices.SortFunc(out.Nodes, func(a, b report.Node) int { return strings.Compare(a.Name, b.Name) })
	g := &out.Growth
	for _, n := range out.Nodes {
		g.Nodes++
		g.RSSMiB = max(g.RSSMiB, n.End.RSSMiB-n.Start.RSSMiB)
		g.Goroutines = max(g.Goroutines, n.End.Goroutines-n.Start.Goroutines)
		g.OpenFiles = max(g.OpenFiles, n.End.OpenFiles-n.Start.OpenFiles)
		g.MetricsMs = max(g.MetricsMs, n.Start.MetricsMs, n.End.MetricsMs)
		out.Server.ArchivedMiB = max(out.Server.ArchivedMiB, n.End.ArchivedMiB)
	}
}

// fillRebuild describes the slowest one.
func (r *run) fillRebuild(out *report.Report) {
	b := &out.Rebuild
	b.Count = len(r.rebuilds)
	for _, one := range r.rebuilds {
		if took := one.End.Sub(one.Start).Seconds(); took > b.Seconds {
			b.Seconds, b.MiB = took, float64(one.Bytes)/mib
			b.MiBPerS, b.EventsPerS = b.MiB/took, float64(one.Events)/took
		}
		for i := max(0, int(r.seconds(one.Start))); i <= int(r.seconds(one.End)) && i < len(out.Timeline); i++ {
			b.WaitP99Ms = max(b.WaitP99Ms, out.Timeline[i].P99Ms)
		}
	}
}
