package main

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/local"
)

// A server that was removed while it was down has the disk and the inputs of a member whose peers are down.
func TestServerWithNoMajorityTrustsOnlyItsOutageKeys(t *testing.T) {
	admin, c := openCluster(t, local.Config{Servers: 3, Secure: true})
	admin.pipe("secret\n", "append", "payroll").exits(0)
	revoked := strings.TrimSpace(admin.ok("key", "create", "former", "--role", "admin"))
	named := strings.TrimSpace(admin.ok("key", "create", "on-call", "--role", "admin"))
	gone := c.Servers[2]
	at := func(key string) shell {
		return admin.with("DRIFTPROOF_ADDR="+gone.Door, "DRIFTPROOF_KEY="+key)
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile(c.CAFile)))
	web := http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{RootCAs: roots}}}
	get := func(key, path string) int {
		req := must(http.NewRequest(http.MethodGet, "https://"+gone.Door+path, nil))
		req.Header.Set("Authorization", "Bearer "+key)
		resp := must(web.Do(req))
		defer resp.Body.Close()
		return resp.StatusCode
	}
	staleRead := []string{"read", "payroll", "--stale", "--no-discovery"}
	at(revoked).pipe("", staleRead...).exits(0, "secret")
	eventually(t, "a profile", func() bool { return get(revoked, "/debug/pprof/heap") == http.StatusOK })

	admin.ok("key", "create", "unused", "--role", "read")
	admin.ok("key", "revoke", "4") // which returns once every server's disk has all of the above as committed
	admin.equal(gone.Stop(), nil)
	admin.ok("member", "remove", "3")
	admin.ok("key", "revoke", "2")
	for _, n := range c.Servers[:2] {
		n.Kill()
	}
	gone.Args = []string{"--outage-keys", "3"}
	admin.equal(gone.Start(t.Context()), nil)

	at(named).pipe("", staleRead...).exits(0, "secret")
	admin.equal(get(named, "/debug/pprof/heap"), http.StatusOK)
	at(c.Key).pipe("", append(staleRead, "--timeout", "3s")...).exits(1)
	admin.equal(get(c.Key, "/debug/pprof/heap") == http.StatusOK, false)
	admin.equal(get(c.Key, "/metrics"), http.StatusOK)
	admin.equal(get(revoked, "/metrics"), http.StatusServiceUnavailable)
	at(revoked).pipe("", "status", "--no-discovery").exits(1, "has heard no other server")
	admin.equal(get(revoked, "/debug/pprof/heap") == http.StatusOK, false)
	at(revoked).pipe("", append(staleRead, "--timeout", "3s")...).exits(1)
	at(revoked).pipe("", "member", "vouch", "3", "--accept-risk").exits(1, "--outage-keys")
	at(c.Key).ok("member", "vouch", "3", "--accept-risk")
}

// This server has heard the others, so it shows its status to any key, and only the vouch's own check is left.
func TestServerThatLosesItsMajorityTakesNoVouchFromASecondAdminKey(t *testing.T) {
	admin, c := openCluster(t, local.Config{Servers: 3, Secure: true})
	second := strings.TrimSpace(admin.ok("key", "create", "second", "--role", "admin"))
	admin.ok("key", "create", "unused", "--role", "read")
	admin.ok("key", "revoke", "3") // which returns once every server has the second key
	for _, n := range c.Servers[:2] {
		n.Kill()
	}
	left := admin.with("DRIFTPROOF_ADDR="+c.Servers[2].Door, "DRIFTPROOF_KEY="+second)
	left.pipe("", "member", "vouch", "3", "--accept-risk").exits(1, "cannot confirm with a majority")
}
