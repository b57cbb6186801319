package door_test

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/driftproof/driftproof/internal/client/dial"
	"github.com/driftproof/driftproof/internal/door"
	"github.com/driftproof/driftproof/internal/door/web"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

func TestAFullDoorAnswersProbesAndMetricsAndRefusesTheRest(t *testing.T) {
	addr := door.StartFull(t, func(d *door.Door) func(net.Conn) {
		site := web.Start(web.Config{Door: d, Metrics: prometheus.NewRegistry(), Clock: clock.System{}, Logger: slog.New(slog.DiscardHandler)})
		t.Cleanup(site.Close)
		return site.Serve
	})
	client := http.Client{Transport: new(http.Transport)}
	for path, want := range map[string]int{"/livez": 200, "/readyz": 200, "/metrics": 200, "/": 503} {
		resp, err := client.Get("http://" + addr + path)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(resp.Body)
		_ = resp.Body.Close()
		if resp.StatusCode != want || !resp.Close || want != 200 && !strings.Contains(string(body), "at its limit") {
			t.Errorf("%s gave %d %q, and closes: %v", path, resp.StatusCode, body, resp.Close)
		}
	}

	_, err := dial.NewFinder(dial.Config{Addrs: []string{addr}, Clock: clock.System{}}).First(t.Context())
	if _, notUp := errors.AsType[dial.NotUpError](err); err == nil || notUp || !strings.Contains(err.Error(), "at its limit") {
		t.Errorf("a client got %#v", err)
	}
}
