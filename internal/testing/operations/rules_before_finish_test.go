//go:build integration

package operations

import (
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/testing/releases"
)

func TestAnAgeLimitIsJudgedAsStrictUntilTheUpgradeIsFinished(t *testing.T) {
	t.Parallel()
	c := startWithProgram(t, releases.Earlier(t), local.Config{Servers: 1, Secure: true})
	c.Servers[0].Kill()
	c.Servers[0].Program = buildNextRelease(t)
	check(t, c.Servers[0].Start(deadline(t)))
	c.healthy()
	client := c.withInboxHandledThrough(3)
	check(t, snapshotAtStart(t, client, "state/0"))

	fails(t, c.command(strings.Fields("retention set in/ --prefix --max-age 1ms")...), `the pool "p"`, "--force")
	rule := strings.Fields("retention set state/ --prefix --max-age 1ms")
	fails(t, c.command(rule...), "latest snapshot", "--force")
	succeeds(t, c.command(append(rule, "--force")...))
	check(t, contains(succeeds(t, c.command("retention", "list")), "--strict"))
	succeeds(t, c.command("retention", "set", "", "--prefix", "--max-age", "1ms", "--force")) // which must never reach the snapshot

	fails(t, c.command("upgrade", "finish"), `"state/0" has a worker's latest snapshot`, "only `--max-bytes 1000TiB`")
	succeeds(t, c.command("retention", "set", "state/", "--prefix", "--max-bytes", "1000TiB"))
	succeeds(t, c.command("upgrade", "finish"))
	succeeds(t, c.command(rule...))
	check(t, contains(succeeds(t, c.command("read", "state/0")), "a part", "another"))
}
