package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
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
	at(revoked).pipe("", "status", "--no-discovery", "--timeout", "3s").exits(1, "that key 2 has not been revoked")
	admin.equal(get(revoked, "/debug/pprof/heap") == http.StatusOK, false)
	at(revoked).pipe("", append(staleRead, "--timeout", "3s")...).exits(1)
	at(revoked).pipe("", "member", "vouch", "3", "--accept-risk", "--above", "1").exits(1, "--outage-keys")
	at(c.Key).ok("member", "vouch", "3", "--accept-risk", "--above", "1")
}

func TestServerThatLosesItsMajorityTakesNoVouchFromASecondAdminKey(t *testing.T) {
	admin, c := openCluster(t, local.Config{Servers: 3, Secure: true})
	second := strings.TrimSpace(admin.ok("key", "create", "second", "--role", "admin"))
	admin.ok("key", "create", "unused", "--role", "read")
	admin.ok("key", "revoke", "3") // which returns once every server has the second key
	for _, n := range c.Servers[:2] {
		n.Kill()
	}
	left := admin.with("DRIFTPROOF_ADDR="+c.Servers[2].Door, "DRIFTPROOF_KEY="+second)
	left.pipe("", "member", "vouch", "3", "--accept-risk", "--above", "1").exits(1, "cannot confirm with a majority")
}

// A server whose peers fall silent may have been removed, and the key revoked since.
func TestServerThatLosesItsMajorityShowsItsHealthOnlyToOutageKeys(t *testing.T) {
	admin, c := openCluster(t, local.Config{Servers: 3, Secure: true})
	key := strings.TrimSpace(admin.ok("key", "create", "reader", "--role", "read"))
	admin.ok("key", "create", "unused", "--role", "read")
	admin.ok("key", "revoke", "3") // which returns once every server has the reader's key
	left := c.Servers[2]
	config := driftproof.Config{Addrs: []string{left.Door}, NoDiscovery: true, CAFile: c.CAFile, Key: key, IgnoreEnv: true}
	open := must(driftproof.Dial(t.Context(), config))
	defer open.Close()
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile(c.CAFile)))
	web := http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{RootCAs: roots}}}
	shows := func(key, method, path, body, word string) bool {
		req := must(http.NewRequest(method, "https://"+left.Door+path, strings.NewReader(body)))
		req.Header.Set("Authorization", "Bearer "+key)
		req.Header.Set("Content-Type", "application/json")
		resp := must(web.Do(req))
		defer resp.Body.Close()
		return strings.Contains(string(must(io.ReadAll(resp.Body))), word)
	}
	metrics := func(key string) bool { return shows(key, http.MethodGet, "/metrics", "", "driftproof_has_leader") }
	doors := func(word string) bool {
		return shows(key, http.MethodPost, "/driftproof.v1.Driftproof/Status", `{"doorsOnly": true}`, word)
	}
	admin.equal(metrics(key), true)
	admin.equal(doors("follower"), true)
	for _, n := range c.Servers[:2] {
		n.Kill()
	}
	eventually(t, "the admin key to see that there is no leader", func() bool {
		return shows(c.Key, http.MethodGet, "/metrics", "", "driftproof_has_leader 0")
	})
	admin.with("DRIFTPROOF_ADDR="+left.Door).pipe("", "status", "--no-discovery").exits(1, "there is no leader")

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if status, err := open.Admin().Status(ctx); err == nil {
		t.Errorf("an open connection was shown the status: %v", status.Reasons)
	}
	ctx, cancel = context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if activity, err := open.Admin().HotShards(ctx); err == nil {
		t.Errorf("an open connection was shown the activity: %v", activity)
	}
	admin.equal(metrics(key), false)
	admin.equal(doors("unreachable"), false)

	// A worker still connects and finds the doors, so that it can go on as soon as the outage ends.
	admin.equal(doors(left.Door), true)
	must(driftproof.Dial(t.Context(), config)).Close()
}
