//go:build integration

package operations

import (
	"testing"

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
