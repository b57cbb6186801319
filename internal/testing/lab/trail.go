package lab

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"

	"github.com/driftproof/driftproof/internal/testing/lab/check"
)

// startTrail begins to check the events on this host's servers as the run goes.
func (h *host) startTrail(ctx context.Context) (err error) {
	in := check.Input{Scenario: h.scenario, Servers: doorsOf(h.own(serverRole)), Key: h.access.Key, Cluster: h.access.Cluster}
	if in.TLS, err = h.access.tls(); err != nil {
		return err
	}
	c, err := h.access.dial(ctx, h.doors(), false)
	if err != nil {
		return err
	}
	hosts := []string{h.name}
	if h.shared != nil {
		hosts = slices.Compact(slices.Sorted(slices.Values(h.shared.Servers)))
	}
	if h.scenario.Expires() && h.scenario.Cluster.DrainServers && len(hosts) > 1 { // all would read the same copies
		in.Slice = check.Slice{Number: slices.Index(hosts, h.name) + 1, Of: len(hosts)}
	}
	h.trail = check.StartTrail(ctx, in, c, hosts, h.name, h.start())
	return nil
}

// finishTrail reads the rest from this host's servers, and adds the outcome to its record.
func (h *host) finishTrail(ctx context.Context) error {
	h.say("reading the rest back")
	var back bytes.Buffer
	secure, err := h.access.tls()
	if err != nil {
		return err
	}
	in := check.Input{Scenario: h.scenario, Servers: doorsOf(h.own(serverRole)), Trail: h.trail, Slice: h.trail.Slice, TLS: secure, Key: h.access.Key, Cluster: h.access.Cluster}
	if err := check.ReadBack(ctx, in, &back); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(h.record, readBackFile), back.Bytes(), 0o600)
}
