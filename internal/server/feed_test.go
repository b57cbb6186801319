package server_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/driftproof/driftproof"
)

// The history is many pages long and lies on storage nodes, so pages are fetched ahead and passed on as they were compressed.
func TestALongFeedFromStorageNodesSeesEveryChange(t *testing.T) {
	c := startSetsCluster(t)
	c.startStorage(11, 12, 13)
	c.addSet()
	admin := c.client.Admin()
	c.check(admin.DrainSet(c.ctx, 0))
	payload := func(shard string, seq driftproof.Seq) []byte { return bytes.Repeat(fmt.Append(nil, shard, seq), 100) }
	leases := map[string]*driftproof.Lease{}
	write := func(shard string, events int) {
		var err error
		if leases[shard] == nil {
			leases[shard], err = c.client.Acquire(c.ctx, shard)
			c.check(err)
		}
		var batch [][]byte
		for i := range driftproof.Seq(events) {
			batch = append(batch, payload(shard, leases[shard].Next()+i))
		}
		_, err = leases[shard].Append(nil, batch...)
		c.check(err)
	}
	for round := range 48 {
		write("long/a", 300)
		write("long/b", 100)
		if round%16 == 0 {
			write("other", 100)
		}
	}
	read := func(o driftproof.FeedOptions, afterPage func(int)) (map[string]driftproof.Seq, error) {
		last, pages := map[string]driftproof.Seq{}, 0
		for page, err := range c.client.Feed(c.ctx, o) {
			if err != nil {
				return last, err
			}
			for _, e := range page.Events {
				if last[e.Shard]++; e.Seq != last[e.Shard] || !bytes.Equal(e.Data, payload(e.Shard, e.Seq)) {
					t.Fatalf("%s gave number %d in place of %d, with %.30q", e.Shard, e.Seq, last[e.Shard], e.Data)
				}
			}
			if pages++; !page.CaughtUp {
				afterPage(pages)
			}
		}
		return last, nil
	}

	// A page that has caught up has all that was confirmed while the pages before it were handled.
	last, err := read(driftproof.FeedOptions{Prefix: "long/"}, func(pages int) {
		if pages < 30 {
			write("long/b", 1)
		}
	})
	if c.check(err); len(last) != 2 || last["long/a"] != 48*300 || last["long/b"] != leases["long/b"].Next()-1 {
		t.Errorf("the feed ended at %v, and long/b at %d", last, leases["long/b"].Next()-1)
	}

	last, err = read(driftproof.FeedOptions{Prefix: "long/"}, func(pages int) {
		if pages == 2 {
			_, err := admin.Trim(c.ctx, "long/a", 48*300)
			c.check(err)
		}
	})
	if _, trimmed := errors.AsType[*driftproof.TrimmedError](err); !trimmed {
		t.Errorf("after a trim the feed went on to %v: %v", last, err)
	}
}
