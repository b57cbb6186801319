package operations

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

func TestAKeyAtItsLimitWaitsAndKeepsItsLease(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1, Secure: true})
	config := c.config()
	config.Key, config.Lease = c.newKey(driftproof.RoleWrite, "t/"), time.Minute
	succeeds(t, c.command("inbox", "create", "other", "--partitions", "1"))
	fails(t, c.command("key", "limit", "2", "--bytes-per-second", "10"), "below the least")
	succeeds(t, c.command("key", "limit", "2", "--bytes-per-second", "1KiB", "--max-streams", "1"))
	tenant := dial(t, config)
	lease, err := tenant.Acquire(deadline(t), "t/a")
	check(t, err)
	if _, err := tenant.Acquire(deadline(t), "t/b"); err == nil || !strings.Contains(err.Error(), "limit of 1 streams") {
		t.Fatalf("a second stream gave %v", err)
	}
	metrics := func(key string) string {
		_, text := c.http(c.Servers[0], "GET /metrics", "", "Authorization", "Bearer "+key)
		return text
	}
	eventually(t, func() error { // once the door has heard of the limit, one event uses up 17 minutes
		_ = lease.TrySend(0, nil, make([]byte, 1<<20))
		text := metrics(c.Key)
		return contains(strings.ReplaceAll(text, `"} 0`, ""), `door_key_limited_total{key="writet/",key_id="2"}`, `door_key_bytes_total{key="writet/"`, `key_streams{key="writet/",key_id="2"} 1`)
	})
	put(t, c.client(), "neighbour", 3)
	if info, err := tenant.Describe(deadline(t), "t/a"); err != nil || info.Next == lease.Next() {
		t.Fatalf("past its limit, the key has stored all that it sent: %+v, %v", info, err)
	} else if own := metrics(config.Key); strings.Contains(own, "key_id") || strings.Contains(own, `"other"`) {
		t.Errorf("a key with a prefix sees other keys or inboxes:\n%s", own)
	}
	succeeds(t, c.command("key", "limit", "2", "--bytes-per-second", "0"))
	check(t, lease.Release(deadline(t)))
	check(t, contains(succeeds(t, c.command("key", "list")), "1/1"))

	fails(t, c.command("member", "remove", "9"))
	eventually(t, func() error {
		log, _ := os.ReadFile(c.Servers[0].LogFile)
		if strings.Contains(string(log), "hash") {
			t.Fatalf("the log has a key's hash:\n%s", log)
		}
		return contains(string(log), `command=create_key key=admin key_id=1 request="{\"name\":\"writet/\"`, "command=put_pool key=admin", "command=member key=admin",
			`refused="a limit of 10 bytes`)
	})
}
