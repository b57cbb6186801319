package operations

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	alertsFile    = "../../../deploy/prometheus/alerts.yml"
	dashboardFile = "../../../deploy/grafana/driftproof.json"
)

func readFile(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	check(t, err)
	return string(text)
}

// scrape returns a node's samples, by name and labels as they are printed.
func (c cluster) scrape(n *local.Node) map[string]float64 {
	c.t.Helper()
	code, text := c.http(n, "GET /metrics", "")
	if code != http.StatusOK {
		c.t.Fatalf("%s gave %d: %s", n.Name, code, text)
	}
	samples := map[string]float64{}
	for line := range strings.Lines(text) {
		if i := strings.LastIndexByte(line, ' '); line[0] != '#' {
			value, err := strconv.ParseFloat(strings.TrimSpace(line[i:]), 64)
			check(c.t, err)
			samples[line[:i]] = value
		}
	}
	return samples
}

func (c cluster) shows(n *local.Node, want map[string]float64) {
	c.t.Helper()
	eventually(c.t, func() (err error) {
		samples := c.scrape(n)
		for name, value := range want {
			if got, ok := samples["driftproof_"+name]; !ok || got != value {
				err = errors.Join(err, fmt.Errorf("%s has %s = %v (%v), not %v", n.Name, name, got, ok, value))
			}
		}
		return err
	})
}

func TestMetricsFollowWhatHappens(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Gateways: 1})
	gateway, client := c.Gateways[0], c.client()
	put(t, client, "private-name", 7)
	lease, err := client.Acquire(deadline(t), "other")
	check(t, err)
	_, err = lease.Append(nil, []byte("a"), []byte("b"))
	check(t, errors.Join(err, client.Admin().Revoke(deadline(t), "other", lease.Token())))
	c.http(gateway, "POST /driftproof.v1.Driftproof/Append", `{"session": {"secret": "1", "opened": "1"}, "shardId": 0, "token": 1, "seq": 1, "events": ["eA=="]}`)
	c.http(gateway, "POST /driftproof.v1.Driftproof/OpenSession", `{"leaseMs": 1000}`)
	c.backup("--server", "2")

	leader := c.healthy().Leader
	for _, n := range c.Servers {
		c.shows(n, map[string]float64{"events_total": 9, "appends_total": 8, "fenced_appends_total": 1, "grants_total": 2, "revokes_total": 1,
			"shards": 2, "shards_held": 0, "sessions": 1, "sessions_expired_total": 1, "sealed_events": 9, "runs": 1, "members": 3,
			"sure": 1, "problem": 0, "has_leader": 1, "door_in_touch": 1, "drift_bound": 0.1, "backups_total": one(n.ID == 2), "leader": one(n.ID == leader)})
		samples := c.scrape(n)
		if samples["driftproof_log_sync_seconds_count"] == 0 || samples["driftproof_log_sync_seconds_sum"] == 0 || samples["driftproof_disk_free_bytes"] == 0 {
			t.Errorf("%s measures nothing of its disk: %v", n.Name, samples)
		}
		if strings.Contains(fmt.Sprint(samples), "private-name") {
			t.Errorf("%s labels a metric with a shard", n.Name)
		}
	}
	var waits float64
	for _, n := range c.Nodes() {
		waits += c.scrape(n)["driftproof_door_append_wait_seconds_count"]
	}
	if waits < 9 {
		t.Errorf("the doors timed %v of 9 appends", waits)
	}

	// A session that never renews is suspended for the second half of its lease.
	c.http(gateway, "POST /driftproof.v1.Driftproof/OpenSession", `{"leaseMs": 8000}`)
	c.shows(c.Servers[0], map[string]float64{"sessions_suspended": 1})

	c.Servers[1].Kill()
	c.Servers[2].Kill()
	c.shows(c.Servers[0], map[string]float64{"has_leader": 0, "leader": 0, "problem": 1})
	for _, n := range []*local.Node{c.Servers[0], gateway} {
		c.shows(n, map[string]float64{"door_in_touch": 0})
		alive, _ := c.http(n, "GET /livez", "")
		if ready, why := c.http(n, "GET /readyz", ""); alive != http.StatusOK || ready != http.StatusServiceUnavailable || !strings.Contains(why, "leader") {
			t.Errorf("with no leader, %s gives %d for /livez and %d for /readyz: %s", n.Name, alive, ready, why)
		}
	}
}

func one(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

// worker holds a shard from a process whose clock runs at a rate, and returns its label.
func (c cluster) worker(shard string, rate float64) (label string) {
	c.t.Helper()
	cmd := command(append(c.env(), falseClock(c.t, func(c *clock.Control) { c.SetRate(rate - 1) })...), "append", shard, "--lease", "4s")
	_, err := cmd.StdinPipe()
	check(c.t, err)
	background(c.t, cmd)
	for info, err := range c.client().WatchOwner(deadline(c.t), shard) {
		if check(c.t, err); info.Held {
			return info.Worker
		}
	}
	return ""
}

// Odd clocks are the last of the metrics to appear, so this also checks all that the other files name.
func TestOddClocksShowAndEveryNamedMetricExists(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1, Secure: true})
	n := c.Servers[0]
	odd := map[string]float64{c.worker("fast", 1.09): 1.09, c.worker("slow", 0.91): 0.91}
	c.worker("true", 1)
	check(t, c.client().Admin().PutGroup(deadline(t), driftproof.Group{Name: "billing", Shares: 1}))
	check(t, c.client().Admin().PutPool(deadline(t), driftproof.Pool{Name: "partitioned", Shards: 1, Partitions: 1}))
	check(t, c.client().Admin().PutInbox(deadline(t), driftproof.Inbox{Name: "in", Partitions: 1}))
	check(t, c.client().Admin().Seek(deadline(t), "partitioned/block/0", driftproof.SeekOptions{Cursor: []byte("0" + inbox.SuffixOf("in"))}))
	var samples map[string]float64
	eventually(t, func() (err error) {
		samples = c.scrape(n)
		for worker, rate := range odd {
			if got := samples[fmt.Sprintf("driftproof_odd_worker_clock_rate{worker=%q}", worker)]; math.Abs(got-rate) > 0.01 {
				err = fmt.Errorf("%s runs at %v, and is measured at %v", worker, rate, got)
			}
		}
		if odd, all := samples["driftproof_odd_clocks"], samples["driftproof_worker_clock_rate_count"]; odd != 2 || all != 3 {
			err = errors.Join(err, fmt.Errorf("%v of %v clocks are odd", odd, all))
		}
		return err
	})
	eventually(t, func() error {
		var err error
		for worker := range odd {
			if err = contains(readFile(t, n.LogFile), "near or past the drift bound", worker); err == nil {
				break
			}
		}
		return err
	})
	if expiry := time.Unix(int64(samples["driftproof_certificate_expiry_timestamp_seconds"]), 0); time.Until(expiry) < 30*24*time.Hour {
		t.Errorf("a new certificate is said to expire at %v", expiry)
	}

	live, manual := map[string]bool{}, readFile(t, "../../../docs/operate/monitoring.md")
	for sample := range samples {
		name, _, _ := strings.Cut(sample, "{")
		family := regexp.MustCompile(`_(bucket|sum|count)$`).ReplaceAllString(name, "")
		live[name], live[family] = true, true
		if short, ours := strings.CutPrefix(family, "driftproof_"); ours && !strings.Contains(manual, "`"+short+"`") {
			t.Errorf("docs/operate/monitoring.md leaves out %s", family)
		}
	}
	for _, file := range []string{alertsFile, dashboardFile, "../../../docs/operate/runbook.md", "../../../docs/operate/monitoring.md", "../../../docs/operate/backup.md"} {
		for _, name := range regexp.MustCompile(`\b(driftproof|process)_[a-z_]+`).FindAllString(readFile(t, file), -1) {
			if !live[name] {
				t.Errorf("%s names %s, which a server does not report", file, name)
			}
		}
	}
}

func TestEveryAlertIsTestedAndInTheRunbook(t *testing.T) {
	rules, runbook, tests := readFile(t, alertsFile), readFile(t, "../../../docs/operate/runbook.md"), readFile(t, "../../../deploy/prometheus/alerts_test.yml")
	alerts := regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(rules, -1)
	for _, alert := range alerts {
		name := alert[1]
		if cmp.Or(contains(runbook, "\n### "+name+"\n"), contains(rules, "runbook.md#"+strings.ToLower(name)+"\n"), contains(tests, "alertname: "+name+"\n")) != nil {
			t.Errorf("%s lacks its entry in the runbook, its link there or its test", name)
		}
	}
	if entries := strings.Count(runbook, "\n### Driftproof"); entries != len(alerts) || entries == 0 {
		t.Errorf("the runbook has %d entries for %d alerts", entries, len(alerts))
	}
}
