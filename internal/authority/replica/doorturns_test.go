package replica

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/driftproof/driftproof/internal/door"
	"github.com/driftproof/driftproof/internal/door/web"
)

type turnCounter struct {
	*Replica
	turns atomic.Int32
}

func (c *turnCounter) InReadersTurn(ctx context.Context, reader any, work func() error) error {
	c.turns.Add(1)
	return c.Replica.InReadersTurn(ctx, reader, work)
}

func TestADoorWorksOnALargePageOnlyInAReadersTurn(t *testing.T) {
	r := startAlone(t)
	r.fill(r.acquire("large"), 1, 1000, 100)
	r.fill(r.acquire("small"), 1, 10, 100)
	voter, l := &turnCounter{Replica: r.Replica}, must(net.Listen("tcp", "127.0.0.1:0"))
	d := door.Start(door.Config{Cluster: "test", Server: 1, Voter: voter, Seeds: r.cfg.Seeds, Net: r.cfg.Net, Clock: r.cfg.Clock, Logger: r.cfg.Logger})
	defer d.Close()
	site := web.Start(web.Config{Door: d, Metrics: prometheus.NewRegistry(), Clock: r.cfg.Clock, Logger: r.cfg.Logger})
	defer site.Close()
	d.Serve(l, site.Serve)
	for shard, want := range map[string]int32{"small": 0, "large": 2} { // to size and parse it, and to code it
		r.until("the read is answered", func() bool {
			voter.turns.Store(0)
			req := must(http.NewRequestWithContext(r.ctx, http.MethodPost, "http://"+l.Addr().String()+"/driftproof.v1.Driftproof/Read",
				strings.NewReader(`{"shard":"`+shard+`"}`)))
			req.Header, req.Close = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer root"}}, true
			resp, err := http.DefaultClient.Do(req)
			must(0, err)
			defer resp.Body.Close()
			must(io.Copy(io.Discard, resp.Body))
			return resp.StatusCode == http.StatusOK
		})
		if got := voter.turns.Load(); got != want {
			t.Errorf("the %s page took %d turns at the door, not %d", shard, got, want)
		}
	}
}
