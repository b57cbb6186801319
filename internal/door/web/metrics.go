package web

import (
	"bytes"
	"context"
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"

	"github.com/driftproof/driftproof/internal/metrics"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/prefix"
	"github.com/driftproof/driftproof/internal/sys/turns"
)

// maxScrapes bounds the scrapes that are gathered at once, and maxUnreadScrapes the bytes of those that wait for their callers.
const maxScrapes, maxUnreadScrapes = 4, 256 << 20

// unchecked stands for a key that no server could check.
var unchecked = new(pb.Key)

// metricsPage checks the key with a server at each scrape. A door that is cut off cannot know that a key is still good.
// So it gives one that it remembers only the fact that it is cut off, which /readyz tells anyone.
func (c Config) metricsPage() http.Handler {
	whole, cutOff := c.serveMetrics(), prometheus.NewRegistry()
	cutOff.MustRegister(metrics.Collector(c.Door.CollectInTouch))
	authenticate := func(ctx context.Context, secret string) (*pb.Key, error) {
		if !c.Door.ReachesAServer() && c.Door.Remembers(secret) { // the scrape may not wait for the check to fail
			return unchecked, nil
		}
		key, err := c.Door.AuthenticateWatcher(ctx, secret)
		if pb.CodeOf(err) == pb.Code_CODE_UNAVAILABLE && !c.Door.InTouch() && c.Door.Remembers(secret) {
			return unchecked, nil
		}
		return key, err
	}
	return authenticated(authenticate, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if keyOf(r.Context()) == unchecked {
			promhttp.HandlerFor(cutOff, promhttp.HandlerOpts{}).ServeHTTP(w, r)
			return
		}
		whole.ServeHTTP(w, r)
	}))
}

// serveMetrics shows each key the series that are within its prefix. Keys take turns, and no turn waits for a caller to read.
func (c Config) serveMetrics() http.Handler {
	scrapes, unread := turns.New[uint64](c.Clock, maxScrapes), &bodyBudget{limit: maxUnreadScrapes}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		key, scrape := keyOf(r.Context()), &bufferedReply{ResponseWriter: w}
		caller, fits := holder{r.RemoteAddr, key.GetId()}, false
		_ = scrapes.Do(r.Context(), key.GetId(), func(context.Context) error { // it fails only if the caller has gone
			promhttp.HandlerFor(within(prefix.Parse(key.GetPrefix()), c.Metrics), promhttp.HandlerOpts{}).ServeHTTP(scrape, r)
			fits = unread.add(caller, int64(scrape.body.Len()))
			return nil
		})
		defer unread.add(caller, -int64(scrape.body.Len()))
		if !fits {
			w.Header().Del("Content-Encoding")
			http.Error(w, "too many scrapes have not been read by their callers: try again", http.StatusServiceUnavailable)
			return
		}
		_, _ = (&timedWriter{ResponseWriter: w, clock: c.Clock}).Write(scrape.body.Bytes())
	})
}

// bufferedReply keeps the body of a reply back.
type bufferedReply struct {
	http.ResponseWriter
	body bytes.Buffer
}

func (r *bufferedReply) Write(p []byte) (int, error) { return r.body.Write(p) }

// within leaves out the series that name a worker or a key, or a pool or an inbox that the prefix does not cover. It adds one that says
// whether it hid pools or workers, so that an alert can tell when the alerts on pools are blind.
func within(reach prefix.Prefix, all prometheus.Gatherer) prometheus.GathererFunc {
	beyond := func(l *dto.LabelPair) bool {
		return l.GetName() == "worker" && reach.Stem != "" || (l.GetName() == "pool" || l.GetName() == "inbox") && !prefix.Covers(reach, l.GetValue()+"/")
	}
	namesKey := func(l *dto.LabelPair) bool { return l.GetName() == "key" && reach.Stem != "" }
	return func() ([]*dto.MetricFamily, error) {
		families, err := all.Gather()
		var hidden float64
		for _, f := range families {
			f.Metric = slices.DeleteFunc(f.Metric, func(m *dto.Metric) bool { return slices.ContainsFunc(m.GetLabel(), namesKey) })
			before := len(f.Metric)
			f.Metric = slices.DeleteFunc(f.Metric, func(m *dto.Metric) bool { return slices.ContainsFunc(m.GetLabel(), beyond) })
			if len(f.Metric) < before {
				hidden = 1
			}
		}
		return append(slices.DeleteFunc(families, func(f *dto.MetricFamily) bool { return len(f.Metric) == 0 }), &dto.MetricFamily{
			Name: new("driftproof_series_hidden"), Help: new("1 if the prefix of the scrape's key hides some pools or workers."),
			Type: dto.MetricType_GAUGE.Enum(), Metric: []*dto.Metric{{Gauge: &dto.Gauge{Value: &hidden}}},
		}), err
	}
}
