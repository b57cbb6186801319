//go:build integration

package operations

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/local"
)

func TestAlertRules(t *testing.T) {
	t.Parallel()
	succeeds(t, exec.Command("promtool", "check", "rules", "--lint-fatal", alertsFile))
	succeeds(t, exec.Command("promtool", "test", "rules", filepath.Join(filepath.Dir(alertsFile), "alerts_test.yml")))
}

// It uses the shipped config, with only the targets and the intervals changed.
func TestPrometheusScrapesASecuredCluster(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Secure: true, Gateways: 1})
	c.worker("fast", 1.2)
	c.addPools()
	admin := c.client().Admin()
	check(t, admin.PutInbox(deadline(t), driftproof.Inbox{Name: "in", Partitions: 1}))
	check(t, admin.PutPool(deadline(t), driftproof.Pool{Name: "reads-in", Shards: 1, Partitions: 1}))
	check(t, admin.Seek(deadline(t), "reads-in/block/0", driftproof.SeekOptions{Cursor: []byte("0" + inbox.SuffixOf("in"))}))
	busy := c.load(4, "a")
	_, exposed := c.http(c.Servers[0], "GET /metrics", "")
	lint := exec.Command("promtool", "check", "metrics")
	lint.Stdin = strings.NewReader(exposed)
	succeeds(t, lint)

	dir, addr := t.TempDir(), fmt.Sprintf("127.0.0.1:%d", freePort(t))
	targets, err := json.Marshal(append(c.Addrs(), c.Gateways[0].Door))
	check(t, err)
	config := strings.ReplaceAll(readFile(t, filepath.Join(filepath.Dir(alertsFile), "prometheus.yml")), "15s", "500ms")
	for name, text := range map[string]string{
		"prometheus.yml": regexp.MustCompile(`targets: .*`).ReplaceAllString(config, "targets: "+string(targets)),
		"alerts.yml":     readFile(t, alertsFile), "ca.pem": readFile(t, c.CAFile), "prometheus.key": c.newKey(driftproof.RoleMonitor, "") + "\n",
	} {
		check(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	background(t, exec.Command("prometheus", "--config.file", filepath.Join(dir, "prometheus.yml"),
		"--storage.tsdb.path", filepath.Join(dir, "data"), "--web.listen-address", addr))
	finds := func(query string) {
		t.Helper()
		eventually(t, func() error {
			resp, err := http.Get("http://" + addr + "/api/v1/query?query=" + url.QueryEscape(query))
			if err != nil {
				return err
			}
			defer resp.Body.Close()
			var answer struct {
				Error string
				Data  struct{ Result []any }
			}
			if err := json.NewDecoder(resp.Body).Decode(&answer); err != nil || len(answer.Data.Result) == 0 {
				return errors.Join(err, fmt.Errorf("%s finds nothing: %s", query, answer.Error))
			}
			return nil
		})
	}
	finds(`sum(up) == 4`)

	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	check(t, json.Unmarshal([]byte(readFile(t, dashboardFile)), &dashboard))
	fill := strings.NewReplacer("$job", "driftproof", "$__rate_interval", "5s", "offset 1m", "offset 1s", "offset 5m", "offset 1s")
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			finds(fill.Replace(target.Expr))
		}
	}
	finds(`ALERTS{alertname="DriftproofClockPastBound"}`)
	busy.stop()
	c.Servers[0].Kill()
	finds(`ALERTS{alertname="DriftproofNoSpareServer"}`)
	c.Servers[1].Kill()
	finds(`ALERTS{alertname="DriftproofNoLeader"}`)
}
