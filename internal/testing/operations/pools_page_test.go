//go:build integration

package operations

import (
	"errors"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

func TestPageShowsPoolsAndLag(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1, Gateways: 1})
	c.addPools()
	b := browse(t, "http://"+c.Gateways[0].Door)
	b.sees("#pools", `^scans\tpool\tactive\t8\t5\t1\t–\nbilling\tgroup of scans/\tactive\t2\t2\t0\t[1-9][\d.]* s`)
	check(t, c.client().Admin().PausePool(deadline(t), "scans"))
	b.sees("#pools", `^scans\tpool\tpaused\t8\t8\t`)
}

func TestPageShowsFailingHandlers(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1})
	client := c.client()
	check(t, client.Admin().PutPool(deadline(t), driftproof.Pool{Name: "scans", Shards: 1}))
	go func() {
		_ = client.Work(t.Context(), "scans", func(*driftproof.Lease) error { return errors.New("poison") })
	}()
	browse(t, "http://"+c.Servers[0].Door).sees("#pools", `^scans\tpool\thandlers keep failing for 1\t`)
}
