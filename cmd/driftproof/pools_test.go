package main

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
)

func TestAGroupIsResizedWhileItsConsumerRuns(t *testing.T) {
	s, cluster := newCluster(t, 1)
	client := must(driftproof.Dial(t.Context(), driftproof.Config{Addrs: cluster.Addrs(), IgnoreEnv: true, Worker: "ada", Lease: time.Hour}))
	defer client.Close()
	s.ok("group", "create", "g", "--prefix", "dock", "--shares", "4")
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var got buffer
	stopped := make(chan error, 1)
	go func() {
		stopped <- client.Consume(ctx, "g", func(share *driftproof.Share) error {
			for page, err := range share.Pages(driftproof.PageOptions{}) {
				if err != nil {
					return err
				}
				for _, e := range page.Events {
					must(got.Write(e.Data))
				}
			}
			return nil
		})
	}()
	for _, shares := range []string{"4", "7", "2"} {
		s.ok("group", "resize", "g", "--shares", shares)
		s.pipe("with "+shares+"\n", "append", "dock").exits(0)
		eventually(t, "the event", func() bool { return strings.Contains(got.String(), "with "+shares) })
	}

	s.ok("group", "set", "g", "--by-count")
	s.start("pool", "describe", "g", "--json").exits(0, `"state":"active"`, `"by_count":true`, `"busiest":[{"worker":"ada","shards":2,`)
	s.start("group", "delete", "g").exits(1, "still has workers")
	s.start("pool", "delete", "g").exits(1, "group delete")
	stop()
	must(0, <-stopped)
	eventually(t, "the deletion", func() bool { return s.succeeds("group", "delete", "g") })
	s.start("group", "delete", "g").exits(1, "no consumer group")
}

func TestAMistypedInboxIsNamedAndDeleted(t *testing.T) {
	s, _ := newCluster(t, 1)
	s.ok("inbox", "create", "in", "--partitions", "2")
	s.ok("pool", "create", "p", "--shards", "2")
	s.pipe("scan\n", "publish", "in/0").exits(1, `publish to "in"`)
	s.pipe("scan\n", "publish", "in/").exits(1, `publish to "in"`)
	s.start("inbox", "delete", "p").exits(1, "no inbox")
	s.ok("inbox", "delete", "in")
	s.start("inbox", "delete", "in").exits(1, "no inbox")
	s.start("group", "resize", "in", "--shares", "2").exits(1, "no consumer group")
}
