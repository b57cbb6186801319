package operations

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

// consumeThrough runs the group "g" until it has saved its position after an event, and returns the numbers that it got.
func consumeThrough(t *testing.T, client *driftproof.Client, last driftproof.Seq) (got []driftproof.Seq) {
	t.Helper()
	ctx, stop := context.WithCancel(deadline(t))
	defer stop()
	check(t, client.Consume(ctx, "g", func(s *driftproof.Share) error {
		for page, err := range s.Pages(driftproof.PageOptions{}) {
			if err != nil {
				t.Error(err)
			}
			for _, e := range page.Events {
				got = append(got, e.Seq)
			}
			if err != nil || slices.Contains(got, last) {
				stop()
			}
		}
		return nil
	}))
	return got
}

func TestAGroupKeepsItsPositionThroughARestore(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1})
	client := c.client()
	check(t, client.Admin().PutGroup(deadline(t), driftproof.Group{Name: "g", Prefix: "s", Shares: 1}))
	put(t, client, "s", 10)
	consumeThrough(t, client, 10)
	put(t, client, "s", 2)
	file := c.backup()
	put(t, client, "s", 5)
	consumeThrough(t, client, 17)

	client = restore(t, file, freePort(t), nil).client()
	put(t, client, "s", 1)
	if got := consumeThrough(t, client, 13); !slices.Equal(got, []driftproof.Seq{11, 12, 13}) {
		t.Errorf("the restored group got %v", got)
	}
}

func TestEachRestoreGivesLaterEventsAloneAnotherHistory(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1})
	var histories []uint32
	putOne := func() {
		put(t, c.client(), "s", 1)
		var now []uint32
		for page, err := range c.client().Feed(deadline(t), driftproof.FeedOptions{Prefix: "s"}) {
			check(t, err)
			for _, e := range page.Events {
				now = append(now, e.History)
			}
		}
		if n := len(histories); len(now) != n+1 || !slices.Equal(now[:n], histories) || now[n] == 0 || slices.Contains(histories, now[n]) {
			t.Fatalf("the events had the histories %v, and now have %v", histories, now)
		}
		histories = now
	}
	for range 2 {
		putOne()
		info, err := c.client().Describe(deadline(t), "s")
		check(t, err)
		c = restore(t, c.backup(), freePort(t), nil, "--above", fmt.Sprint(info.Token))
	}
	putOne()
}
