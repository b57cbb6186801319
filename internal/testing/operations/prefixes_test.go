package operations

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

const apiCall = "POST /driftproof.v1.Driftproof/"

func TestKeysSeeNothingPastTheirPrefixes(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1, Secure: true})
	client := c.client()
	put(t, client, "scans/a", 1)
	put(t, client, "scans-hr/a", 1)
	for _, args := range []string{"pool create scans --shards 2", "pool create scans-hr --shards 2",
		"group create billing --prefix scans --shares 1", "group create billing/all --shares 1"} {
		succeeds(t, c.command(strings.Fields(args)...))
	}
	sees := func(key, request, body string, wantCode int, wantHR bool, wanted ...string) {
		t.Helper()
		code, text := c.http(c.Servers[0], request, body, "Authorization", "Bearer "+key)
		if err := contains(text, wanted...); code != wantCode || strings.Contains(text, "scans-hr") != wantHR || err != nil {
			t.Errorf("%s %s gave %d (%v): %.2000s", request, body, code, err, text)
		}
	}
	scans, billing, monitor := c.newKey(driftproof.RoleRead, "scans"), c.newKey(driftproof.RoleWrite, "billing"), c.newKey(driftproof.RoleMonitor, "")
	sees(scans, "GET /metrics", "", http.StatusOK, false, `pool="scans"`, "driftproof_series_hidden 1")
	sees(scans, apiCall+"Feed", `{"prefix":"scans"}`, http.StatusOK, false, "scans/a")
	sees(scans, apiCall+"Feed", `{"prefix":"scans*"}`, http.StatusForbidden, false)
	sees(monitor, "GET /metrics", "", http.StatusOK, true, "driftproof_series_hidden 0")
	sees(monitor, apiCall+"Status", `{}`, http.StatusOK, false)
	sees(monitor, apiCall+"Feed", `{}`, http.StatusForbidden, false)
	sees(monitor, apiCall+"Read", `{"shard":"scans/a"}`, http.StatusForbidden, false)
	sees(billing, apiCall+"Feed", `{"group":"billing"}`, http.StatusOK, false, "scans/a")
	sees(billing, apiCall+"Feed", `{"group":"billing/all"}`, http.StatusForbidden, false, "has no prefix")

	config := c.config()
	config.Key = billing
	if err := dial(t, config).Consume(deadline(t), "billing/all", func(*driftproof.Share) error { return nil }); !errors.Is(err, driftproof.ErrDenied) {
		t.Errorf("consuming a group with no prefix gave %v", err)
	}
	succeeds(t, c.command("group", "create", "billing/all", "--prefix", "*", "--shares", "1"))
	sees(billing, apiCall+"Feed", `{"group":"billing/all"}`, http.StatusOK, true)
}

// A proxy delivers a copy of a command long after its caller has had an answer and gone on.
func TestUnstampedCopyDoesNotBringBackARule(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1})
	const set, remove = `{"name":"scans","isPrefix":true,"maxAgeMs":1000}`, `{"name":"scans","isPrefix":true}`
	for i, body := range []string{set, set, remove, set} {
		if code, text := c.http(c.Servers[0], apiCall+"PutRetention", body); (code == http.StatusOK) != (i < 2) {
			t.Errorf("command %d gave %d: %s", i, code, text)
		}
		if body == remove { // it could be a late copy too, so it takes a stamp
			check(t, c.client().Admin().PutRetention(deadline(t), driftproof.Retention{Name: "scans", IsPrefix: true}))
		}
	}
	if rules, err := c.client().Admin().Retention(deadline(t)); err != nil || len(rules) != 0 {
		t.Errorf("the rules are %+v (%v)", rules, err)
	}
}

func TestUnstampedCopyDoesNotUndoACommandAboutAPool(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1})
	admin := c.client().Admin()
	commands := [][2]string{
		{"PutPool", `{"name":"billing","shards":2,"maxPerWorker":1,"group":{"prefix":"scans"}}`},
		{"SetPoolState", `{"name":"billing","state":"POOL_STATE_PAUSED"}`},
		{"Seek", `{"name":"billing","now":{}}`},
	}
	for _, command := range commands {
		if code, text := c.http(c.Servers[0], apiCall+command[0], command[1]); code != http.StatusOK {
			t.Fatalf("%s gave %d: %s", command[0], code, text)
		}
	}
	if err := errors.Join(admin.PutGroup(deadline(t), driftproof.Group{Name: "billing", Prefix: "scans", Shares: 2}), admin.ResumePool(deadline(t), "billing"),
		admin.ResumeSet(deadline(t), 0)); err != nil {
		t.Fatal(err)
	}
	for _, command := range append(commands, [2]string{"ChangeSets", `{"action":"ACTION_RESUME","set":0}`}) {
		if code, text := c.http(c.Servers[0], apiCall+command[0], command[1]); code == http.StatusOK || !strings.Contains(text, "Driftproof-Stamp") {
			t.Errorf("a late %s gave %d: %s", command[0], code, text)
		}
	}
	if pool, err := admin.Pool(deadline(t), "billing"); err != nil || pool.MaxPerWorker != 0 || pool.State != driftproof.PoolActive {
		t.Errorf("the group is %+v (%v)", pool, err)
	}
}
