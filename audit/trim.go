package main

import (
	"context"
	"errors"
	"strings"

	"github.com/driftproof/driftproof"
)

// takesDefaults says whether a seed's operators leave out the longest lease of a vouch, and the mark of a trim.
func takesDefaults(seed uint64) bool { return seed%2 == 1 }

// trim gives the mark "any", or else none. Only a vouch may make the cluster ask for one, and it must then take that of the last event to delete.
func (r *recorder) trim(ctx context.Context, c *driftproof.Client, seed uint64, shard string, before driftproof.Seq) error {
	mark := "any"
	if takesDefaults(seed) {
		_, err := c.Admin().Forced().Trim(ctx, shard, before)
		if !errors.Is(err, driftproof.ErrRefused) || !strings.Contains(err.Error(), "give the mark") {
			return err
		}
		r.add(entry{Kind: kindUpset, Check: "vouch", Note: err.Error()})
		for e, err := range c.Read(ctx, shard, driftproof.ReadOptions{From: before - 1, Mark: "any"}) {
			if mark = e.Mark; err != nil {
				return err
			}
			break
		}
	}
	_, err := c.Admin().Forced().TrimWithMark(ctx, shard, before, mark)
	return err
}
