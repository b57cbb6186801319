package operations

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/local"
)

// withHandledInbox starts a cluster whose pool "p" has handled all 30 events of the inbox "in".
func withHandledInbox(t *testing.T) (cluster, *driftproof.Client) {
	c := start(t, local.Config{Servers: 1, Secure: true})
	client := c.client()
	check(t, client.Admin().PutInbox(deadline(t), driftproof.Inbox{Name: "in", Partitions: 1}))
	check(t, client.Admin().PutPool(deadline(t), driftproof.Pool{Name: "p", Shards: 2, Partitions: 1, StartPaused: true}))
	publish := c.command("publish", "in", "--subject", "parcel")
	publish.Stdin = strings.NewReader(strings.Repeat("scan\n", 30))
	succeeds(t, publish)
	handleThrough(t, client, "p", 30)
	return c, client
}

func handleThrough(t *testing.T, client *driftproof.Client, pool string, last int) {
	block, err := client.AcquireBlock(deadline(t), pool, 0)
	check(t, err)
	check(t, block.Append(fmt.Append(nil, last, inbox.SuffixOf("in")), driftproof.Item{Shard: block.First(), Data: []byte("handled")}))
	check(t, block.Release(deadline(t)))
}

// snapshotAtStart gives a stream two events, and the cursor of a snapshot from before the first event of "in".
func snapshotAtStart(t *testing.T, client *driftproof.Client, stream string) error {
	l, err := client.Acquire(deadline(t), stream)
	check(t, err)
	_, err = l.Append([]byte("1 2 0"+inbox.SuffixOf("in")), []byte("a part"), []byte("another"))
	return errors.Join(err, l.Release(deadline(t)))
}

func awaitEmpty(t *testing.T, client *driftproof.Client, stream string) {
	t.Helper()
	eventually(t, func() error {
		info, err := client.Describe(deadline(t), stream)
		if err == nil && info.First != info.Next {
			err = fmt.Errorf("%s begins at %d", stream, info.First)
		}
		return err
	})
}

func TestACursorThatAnotherTenantCanWriteHoldsNoRuleBack(t *testing.T) {
	t.Parallel()
	c, client := withHandledInbox(t)
	config := c.config()
	config.Key = c.newKey(driftproof.RoleWrite, "tenant/")
	tenant := dial(t, config)
	if err := snapshotAtStart(t, tenant, "tenant/x/0"); !errors.Is(err, driftproof.ErrConflict) {
		t.Errorf("the tenant's snapshot gave %v", err)
	}
	fails(t, command(append(c.env(), "DRIFTPROOF_KEY="+c.newKey(driftproof.RoleAdmin, "tenant/")), "pool", "seek", "tenant/x/0", "--cursor", "1 2 0"+inbox.SuffixOf("in")), "reaches only")
	tenant = dial(t, config)
	check(t, client.Admin().PutPool(deadline(t), driftproof.Pool{Name: "tenant/p", Shards: 1, Partitions: 1, StartPaused: true}))
	handleThrough(t, tenant, "tenant/p", 1)
	if pool, err := client.Admin().Pool(deadline(t), "tenant/p"); err != nil || pool.Backlog.Inbox != "" {
		t.Fatalf("the tenant's pool passes for a reader of %q: %v", pool.Backlog.Inbox, err)
	}
	check(t, client.Admin().PutRetention(deadline(t), driftproof.Retention{IsPrefix: true, MaxAge: time.Millisecond}))
	awaitEmpty(t, client, "in/0")
}

func TestAStrictRuleAsksBeforeItPassesAStateAndSparesNoSnapshot(t *testing.T) {
	t.Parallel()
	c, client := withHandledInbox(t)
	check(t, snapshotAtStart(t, client, "state/0"))
	c.newKey(driftproof.RoleAdmin, "state/") // which reaches no inbox, and changes nothing
	strict := strings.Fields("retention set in/ --prefix --max-age 1ms --strict")
	fails(t, c.command(strict...), `the workers' state in "state"`, "--force")
	succeeds(t, c.command(append(strict, "--force")...))
	eventually(t, func() error {
		return contains(succeeds(t, c.command("status")), `trimmed before the workers' state in "state"`)
	})
	strict = strings.Fields("retention set state/ --prefix --max-bytes 1 --strict")
	fails(t, c.command(strict...), "latest snapshot", "--force")
	succeeds(t, c.command(append(strict, "--force")...))
	eventually(t, func() error {
		info, err := client.Describe(deadline(t), "state/0")
		if err == nil && info.First == 1 {
			err = errors.New("the snapshot is kept")
		}
		return err
	})
}

func TestARuleAsksBeforeItPassesAGroupThatItsKeyDoesNotReach(t *testing.T) {
	t.Parallel()
	c, _ := withHandledInbox(t)
	succeeds(t, c.command("group", "create", "billing", "--prefix", "p/", "--shares", "1"))
	env := append(c.env(), "DRIFTPROOF_KEY="+c.newKey(driftproof.RoleAdmin, "p/"))
	fails(t, command(env, "retention", "set", "p/", "--prefix", "--max-age", "1ms"), "a reader that this key does not reach", "--force")
	if out, err := command(env, "retention", "set", "in/", "--prefix", "--max-age", "1ms", "--strict").CombinedOutput(); err == nil || strings.Contains(string(out), "behind") {
		t.Errorf("a rule beyond the key's reach gave %v: %s", err, out)
	}
}

func TestRemovingARuleAsksBeforeAWiderOnePassesAReader(t *testing.T) {
	t.Parallel()
	c, client := withHandledInbox(t)
	check(t, snapshotAtStart(t, client, "state/0"))
	for _, narrow := range []string{"in/", "state/"} {
		succeeds(t, c.command("retention", "set", narrow, "--prefix", "--max-age", "1d"))
	}
	succeeds(t, c.command("retention", "set", "", "--prefix", "--max-age", "1ms", "--strict", "--force"))
	fails(t, c.command("retention", "remove", "in/", "--prefix"), `the workers' state in "state"`, "--force")
	fails(t, c.command("retention", "remove", "state/", "--prefix"), "latest snapshot", "--force")
	succeeds(t, c.command("retention", "remove", "in/", "--prefix", "--force"))
	awaitEmpty(t, client, "in/0")
}
