package operations

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/testing/remains"
)

// withKey returns the cluster as one who has another key sees it.
func (c cluster) withKey(secret string) cluster {
	return cluster{&local.Cluster{CAFile: c.CAFile, Key: secret}, c.t}
}

func (c cluster) createKey(key driftproof.Key) (id uint64, secret string) {
	key, secret, err := c.client().Admin().CreateKey(deadline(c.t), key)
	check(c.t, err)
	return key.ID, secret
}

// roles returns the leader and the other servers.
func (c cluster) roles() (leader *local.Node, followers []*local.Node) {
	id := c.healthy().Leader
	for _, n := range c.Servers {
		if n.ID == id {
			leader = n
		} else {
			followers = append(followers, n)
		}
	}
	return leader, followers
}

func TestARevokeOutlastsARestartAndNeedsNoLeader(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Secure: true})
	for round := range 3 {
		id, secret := c.createKey(driftproof.Key{Name: fmt.Sprint("former", round), Role: driftproof.RoleAdmin})
		check(t, c.client().Admin().RevokeKey(deadline(t), id))
		for _, n := range c.Servers {
			check(t, n.Signal(syscall.SIGSTOP))
		}
		for _, n := range c.Servers {
			n.Kill()
		}
		alone := c.Servers[round]
		check(t, alone.Start(deadline(t)))
		eventually(t, func() error {
			if code, text := c.http(alone, "GET /metrics", ""); code != http.StatusOK {
				return errors.New(text)
			}
			return nil
		})
		for _, request := range []string{"GET /debug/pprof/heap", "POST /backup", "POST " + api + "Read"} {
			if code, text := c.http(alone, request, `{"shard": "s", "stale": true}`, "Authorization", "Bearer "+secret); code != http.StatusUnauthorized {
				t.Fatalf("%s gave %d: %.80q", request, code, text)
			}
		}
		check(t, c.Start(deadline(t)))
		c.healthy()
	}
}

func TestARevokeIsConfirmedOnlyOnceEveryServerHasIt(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Secure: true})
	id, secret := c.createKey(driftproof.Key{Name: "former", Role: driftproof.RoleRead})
	leader, followers := c.roles()
	followers[0].Kill()
	eventually(t, func() error {
		out, err := c.command("key", "revoke", fmt.Sprint(id), "--timeout", "5s").CombinedOutput()
		if err == nil {
			t.Fatal("the revoke was confirmed, though a server may still honour the key")
		}
		return contains(string(out), "is revoked, but", fmt.Sprint([]uint64{followers[0].ID}))
	})
	if code, text := c.http(leader, "POST "+api+"Read", `{"shard": "s", "stale": true}`, "Authorization", "Bearer "+secret); code != http.StatusUnauthorized {
		t.Errorf("the majority answered the key with %d: %s", code, text)
	}
	check(t, followers[0].Start(deadline(t)))
	check(t, c.client().Admin().RevokeKey(deadline(t), id))
}

func TestARevokedKeysOpenConnectionWritesNothingToTheDisks(t *testing.T) {
	t.Parallel()
	const marker = "sent after the revoke"
	c := start(t, local.Config{Servers: 1, Secure: true})
	id, secret := c.createKey(driftproof.Key{Name: "leaked", Role: driftproof.RoleWrite})
	lease, err := c.withKey(secret).clientAt(c.Servers[0]).Acquire(deadline(t), "s")
	check(t, err)
	check(t, c.client().Admin().RevokeKey(deadline(t), id))
	if _, err := lease.Append(nil, []byte(marker)); err == nil {
		t.Error("the append was stored")
	}
	c.Servers[0].Kill()
	check(t, filepath.WalkDir(c.Servers[0].Dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		if bytes.Contains(remains.Unpack(path, data), []byte(marker)) {
			t.Errorf("%s holds the event", path)
		}
		return err
	}))
}

func TestAGatewayThatReachesNoServerGivesARememberedKeyNoStatus(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1, Gateways: 1, Secure: true})
	if code, text := c.http(c.Gateways[0], "POST "+api+"Status", "{}"); code != http.StatusOK {
		t.Fatalf("it gave %d: %s", code, text)
	}
	c.Servers[0].Kill()
	if code, text := c.http(c.Gateways[0], "POST "+api+"Status", "{}"); code != http.StatusServiceUnavailable {
		t.Errorf("with nobody to say whether the key is revoked, it gave %d: %s", code, text)
	}
}

func TestAKeyThatAVouchHasLostGetsNoOtherKeysRights(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Gateways: 1, Secure: true})
	put(t, c.client(), "payroll", 1)
	c.healthy()
	check(t, c.Servers[2].Stop())
	lostID, secret := c.createKey(driftproof.Key{Name: "vendor", Role: driftproof.RoleRead, Prefix: "public"})
	vendor := c.withKey(secret).clientAt(c.Gateways[0])
	for _, n := range c.Servers[:2] {
		n.Kill()
		check(t, os.RemoveAll(n.Dir))
	}
	check(t, c.Start(deadline(t)))
	eventually(t, func() error {
		if _, err := c.command("status", "--wait", "--timeout", "1s").Output(); err == nil {
			return nil
		}
		var said []string
		for _, id := range []string{"3", "1", "2"} {
			out, _ := c.command("member", "vouch", id, "--accept-risk", "--above", "1", "--timeout", "2s").CombinedOutput()
			said = append(said, string(out))
		}
		return errors.New(strings.Join(said, ""))
	})
	c.healthy()
	if id, _ := c.createKey(driftproof.Key{Name: "new", Role: driftproof.RoleAdmin}); id == lostID {
		t.Errorf("the new key has the id %d, which the lost one had", id)
	}
	if _, err := vendor.Describe(deadline(t), "payroll"); !errors.Is(err, driftproof.ErrUnauthenticated) {
		t.Errorf("a query gave %v", err)
	}
	if _, err := vendor.Admin().Trim(deadline(t), "payroll", 2); !errors.Is(err, driftproof.ErrUnauthenticated) {
		t.Errorf("a command gave %v", err)
	}
}
