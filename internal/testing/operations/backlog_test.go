package operations

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

func TestABlockThatIsBehindItsInboxShowsAndIsSpared(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1, Secure: true})
	client := c.client()
	admin := client.Admin()
	check(t, admin.PutInbox(deadline(t), driftproof.Inbox{Name: "in", Partitions: 1}))
	check(t, admin.PutPool(deadline(t), driftproof.Pool{Name: "scans", Shards: 2, Partitions: 1, StartPaused: true}))
	publish := c.command("publish", "in", "--subject", "parcel")
	publish.Stdin = strings.NewReader(strings.Repeat("scan\n", 30))
	succeeds(t, publish)
	block, err := client.AcquireBlock(deadline(t), "scans", 0)
	check(t, err)
	errStop := errors.New("stop")
	if err := block.ReadInbox("in", func(e driftproof.Event) ([]driftproof.Item, error) {
		return nil, map[bool]error{true: errStop}[e.Seq == 11]
	}); !errors.Is(err, errStop) {
		t.Fatal(err)
	}
	check(t, block.Release(deadline(t)))

	eventually(t, func() error {
		pool, err := admin.Pool(deadline(t), "scans")
		if b := pool.Backlog; err != nil || b.Inbox != "in" || b.Events != 20 || b.Trimmed != 0 || b.Age <= time.Second {
			return fmt.Errorf("the backlog is %+v: %w", b, err)
		}
		return nil
	})
	const labels = `{block="0",inbox="in",pool="scans"}`
	c.shows(c.Servers[0], map[string]float64{"block_backlog_events" + labels: 20})
	check(t, contains(succeeds(t, c.command("pool", "blocks", "scans")), "20 events, for "))
	if out := succeeds(t, command(append(c.env(), "DRIFTPROOF_KEY="+c.newKey(driftproof.RoleRead, "scans/")), "pool", "blocks", "scans")); strings.Contains(out, "events") {
		t.Errorf("a key that does not reach the inbox is told: %s", out)
	}

	for _, harm := range []string{"pool grow scans --shards 4", "retention set in/ --prefix --max-age 1s --strict", "retention set in/0 --max-age 1s --strict", "trim in/0 --before 12"} {
		if out, err := c.command(strings.Fields(harm)...).CombinedOutput(); err == nil || !strings.Contains(string(out), "--force") {
			t.Errorf("%s gave %v: %s", harm, err, out)
		}
	}
	succeeds(t, c.command("retention", "set", "other/", "--prefix", "--max-age", "1s"))
	succeeds(t, c.command("retention", "set", "in/", "--prefix", "--max-age", "1h", "--strict"))
	succeeds(t, c.command("trim", "in/0", "--before", "11"))
	succeeds(t, c.command("retention", "set", "in/", "--prefix", "--max-age", "1s"))
	eventually(t, func() error {
		return contains(succeeds(t, c.command("status")), `Retention waits for the pool "scans"`)
	})
	if out := succeeds(t, command(append(c.env(), "DRIFTPROOF_KEY="+c.newKey(driftproof.RoleRead, "other/")), "status")); strings.Contains(out, "scans") {
		t.Errorf("a key that does not reach the pool is told: %s", out)
	}
	fails(t, c.command("retention", "set", "in/", "--prefix", "--max-age", "1s", "--strict"), "--force")
	succeeds(t, c.command("retention", "remove", "in/", "--prefix"))

	_, err = admin.Forced().Trim(deadline(t), "in/0", 16)
	check(t, err)
	check(t, contains(succeeds(t, c.command("pool", "describe", "scans")), "15 events", "stopped by 5 more"))
	c.shows(c.Servers[0], map[string]float64{"block_trimmed_events" + labels: 5})
	succeeds(t, c.command("pool", "seek", "scans/block/0", "--cursor", "10+"))
	if pool, err := admin.Pool(deadline(t), "scans"); err != nil || pool.Backlog.Trimmed != 0 {
		t.Errorf("after a seek past the trimmed events, the backlog is %+v: %v", pool.Backlog, err)
	}
	fails(t, c.command("pool", "seek", "scans/block/0", "--cursor", "300"), "past the end", "--force")
	succeeds(t, c.command("pool", "seek", "scans/block/0", "--cursor", "300", "--force"))

	own := append(c.env(), "DRIFTPROOF_KEY="+c.newKey(driftproof.RoleAdmin, "scans/"))
	fails(t, command(own, "pool", "grow", "scans", "--shards", "4"), "reads an inbox", "--force")
	succeeds(t, c.command("pool", "grow", "scans", "--shards", "6", "--force"))
	fails(t, command(own, "pool", "shrink", "scans", "--shards", "4"), "reads an inbox", "--force")
	succeeds(t, command(own, "pool", "shrink", "scans", "--shards", "2"))
}
