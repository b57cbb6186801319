//go:build linux

package main

import (
	"context"
	"errors"
	"io"
	"net/http"
	"regexp"
	"time"
)

// cutWindows begins an erasure now and then until ctx ends. Each cuts every set's window, so that a small load soon has runs
// to merge and to archive, and each rewrites those that retention has trimmed.
func (c *cluster) cutWindows(ctx context.Context, gap time.Duration) {
	client, err := dial(ctx, c.operator())
	if err != nil {
		return
	}
	defer client.Close()
	for cuts, wait := 0, gap/10; sleep(ctx, wait); cuts++ {
		if cuts == 32 { // sixteen runs make the first object
			wait = gap
		}
		_, _ = client.Admin().BeginErasure(ctx) // awaitArchive shows whether enough of them worked
	}
}

var archivedBytes = regexp.MustCompile(`(?m)^driftproof_\w*archived_bytes\S* [1-9]`)

// awaitArchive requires that some server has moved runs to the archive.
func (c *cluster) awaitArchive() {
	config := c.operator()
	web := http.Client{Transport: &http.Transport{TLSClientConfig: config.TLS, DisableKeepAlives: true}, Timeout: 5 * time.Second}
	err := retry(func() (failure error) {
		for _, p := range c.servers {
			request, _ := http.NewRequestWithContext(context.Background(), http.MethodGet, "https://"+p.host+":27401/metrics", nil)
			request.Header.Set("Authorization", "Bearer "+config.Key)
			response, err := web.Do(request)
			if failure = errors.Join(failure, err); err != nil {
				continue
			}
			metrics, _ := io.ReadAll(response.Body) // a part shows less
			if response.Body.Close(); archivedBytes.Match(metrics) {
				return nil
			}
		}
		return errors.Join(errors.New("no server has archived a run"), failure)
	})
	c.rec.probe("archive", err == nil, "%v", err)
}
