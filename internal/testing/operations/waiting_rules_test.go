package operations

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

// saveThrough has a group of one share save its position after an event of its one stream.
func saveThrough(t *testing.T, client *driftproof.Client, group string, last driftproof.Seq) {
	t.Helper()
	ctx, stop := context.WithCancel(deadline(t))
	defer stop()
	check(t, client.Consume(ctx, group, func(share *driftproof.Share) error {
		defer stop()
		for page, err := range share.Pages(driftproof.PageOptions{MaxEvents: 1}) {
			if err != nil {
				t.Error(err)
				return err
			} else if len(page.Events) > 0 && page.Events[0].Seq > last {
				return fmt.Errorf("the page of event %d is not to be saved", last+1)
			}
		}
		return nil
	}))
}

func TestARuleWaitsForItsGroupThroughAnErasureAndARestore(t *testing.T) {
	t.Parallel()
	old := start(t, local.Config{Servers: 1})
	client := old.client()
	succeeds(t, old.command("group", "create", "billing", "--prefix", "orders", "--shares", "1"))
	l, err := client.Acquire(deadline(t), "orders")
	check(t, err)
	for range 9 {
		_, err = l.Append(nil, []byte("order"))
		check(t, err)
	}
	saveThrough(t, client, "billing", 4)
	fails(t, old.command("trim", "orders", "--before", "6"), `the group "billing"`, "--force")
	fails(t, old.command("trim", "orders", "--all"), `the group "billing"`)
	succeeds(t, old.command("trim", "orders", "--before", "5"))

	fails(t, old.command("retention", "set", "orders", "--max-age", "1ms"), `the group "billing"`, "--force")
	succeeds(t, old.command("retention", "set", "orders", "--max-age", "1ms", "--wait-for", "billing"))
	fails(t, old.command("retention", "set", "orders", "--max-age", "1h", "--wait-for", "biling"), `no consumer group "biling"`)
	fails(t, old.command("retention", "set", "orders", "--max-age", "1ms"), "--force")
	fails(t, old.command("group", "delete", "billing"), "a retention rule waits")
	succeeds(t, old.command("erase"))

	c := restore(t, old.backup(), freePort(t), nil, "--retention", "keep", "--above", "100")
	check(t, contains(succeeds(t, c.command("retention", "list")), `--wait-for "billing"`))
	eventually(t, func() error {
		return contains(succeeds(t, c.command("status")), `Retention waits for the group "billing"`)
	})
	if next := succeeds(t, c.command("group", "peek", "billing", "--share", "0")); !strings.HasPrefix(next, "orders\t5\t") {
		t.Errorf("the group goes on with %q", next)
	}
	ctx, stop := context.WithCancel(deadline(t))
	defer stop()
	restored := c.client()
	go func() {
		_ = restored.Consume(ctx, "billing", func(share *driftproof.Share) error { // the wait below fails if this does
			for _, err := range share.Pages(driftproof.PageOptions{}) {
				if err != nil {
					return err
				}
			}
			return nil
		})
	}()
	eventually(t, func() error {
		if info, err := restored.Describe(deadline(t), "orders"); err != nil || info.First != 10 {
			return fmt.Errorf("the stream begins at %d: %w", info.First, err)
		}
		return nil
	})
}
