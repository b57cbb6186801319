package operations

import (
	"net/http"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

const putPool = "POST /driftproof.v1.Driftproof/PutPool"

// Without keys, as in `dev`, only these checks stand between a web page and the cluster.
func TestOtherWebPagesAreRefused(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1})
	n := c.Servers[0]
	for name, headers := range map[string][]string{
		"another site":                  {"Sec-Fetch-Site", "cross-site", "Origin", "https://other.example"},
		"another port":                  {"Sec-Fetch-Site", "same-site", "Origin", "http://127.0.0.1:1"},
		"a browser with only an Origin": {"Origin", "https://other.example"},
		"a sandboxed frame":             {"Origin", "null"},
		"a rebound name":                {"Host", "other.example:7400", "Origin", "http://other.example:7400", "Sec-Fetch-Site", "same-origin"},
		"a name that looks local":       {"Host", "localhost.other.example"},
		"an address that looks local":   {"Host", "127.0.0.1.other.example"},
	} {
		for _, request := range []string{putPool, "POST /backup"} {
			if code, text := c.http(n, request, `{"name": "forged", "shards": 1}`, headers...); code != http.StatusForbidden {
				t.Errorf("%s from %s gave %d: %.80q", request, name, code, text)
			}
		}
	}
	for _, request := range []string{"GET /metrics", "GET /debug/pprof/heap", "GET /page/page.js"} {
		for _, headers := range [][]string{{"Sec-Fetch-Site", "cross-site"}, {"Host", "other.example"}} {
			if code, _ := c.http(n, request, "", headers...); code != http.StatusForbidden {
				t.Errorf("%s with %v gave %d", request, headers, code)
			}
		}
	}
	if pools, err := c.client().Admin().Pools(deadline(t)); err != nil || len(pools) > 0 {
		t.Errorf("the pools are %v, %v", pools, err)
	}

	for _, headers := range [][]string{nil, {"Host", "LOCALHOST:7400"}, {"Host", "[::1]:7400"}, {"Sec-Fetch-Site", "same-origin", "Origin", "http://" + n.Door}} {
		if code, text := c.http(n, putPool, `{"name": "own", "shards": 1}`, headers...); code != http.StatusOK {
			t.Errorf("a request with %v gave %d: %s", headers, code, text)
		}
	}
	if code, _ := c.http(n, "GET /", "", "Sec-Fetch-Site", "cross-site"); code != http.StatusOK {
		t.Errorf("a link to the status page gave %d", code)
	}
}

func TestWhichKeyEachPathTakes(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1, Secure: true})
	keys := []string{"", "dp_wrong", c.newKey(driftproof.RoleRead, "x"), c.newKey(driftproof.RoleWrite, ""), c.newKey(driftproof.RoleAdmin, "x"), c.Key}
	anyone, anyKey, admin := []int{200, 200, 200, 200, 200, 200}, []int{401, 401, 200, 200, 200, 200}, []int{401, 401, 403, 403, 403, 200}
	for request, want := range map[string][]int{
		"GET /": anyone, "GET /livez": anyone, "GET /readyz": anyone, "GET /metrics": anyKey, "POST /backup": admin,
		"GET /debug/pprof/": admin, "GET /debug/pprof/heap": admin, "GET /debug/pprof/trace?seconds=0.01": admin, "GET /debug/pprof/profile?seconds=1": admin,
	} {
		for i, key := range keys {
			// With TLS the certificate is what stops a rebound name, so any name is served.
			if code, text := c.http(c.Servers[0], request, "", "Authorization", "Bearer "+key, "Host", "db1.example"); code != want[i] {
				t.Errorf("%s with key %d gave %d, not %d: %.80q", request, i, code, want[i], text)
			}
		}
	}
}
