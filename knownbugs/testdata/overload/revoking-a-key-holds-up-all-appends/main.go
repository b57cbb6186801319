// A key with 40,000 sessions is revoked while a bystander appends. The control revokes a key that has none.
package main

import (
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof"
)

func main() {
	startCluster(0)
	client := dial(driftproof.Config{})
	admin := client.Admin()
	need(admin.PutPool(bg, driftproof.Pool{Name: "p", Shards: 40_000}), "creating the pool")
	revoked, secret, err := admin.CreateKey(bg, driftproof.Key{Name: "fleet", Role: driftproof.RoleWrite})
	need(err, "creating the key")
	if control {
		revoked, _, err = admin.CreateKey(bg, driftproof.Key{Name: "unused", Role: driftproof.RoleWrite})
		need(err, "creating the key")
	}
	each(40, 40, func(int) {
		fleet := dial(driftproof.Config{Key: secret, Lease: 5 * time.Minute})
		each(1000, 20, func(int) {
			need(must(fleet.NewSession(bg, driftproof.SessionConfig{Hooks: driftproof.Hooks{Granted: func(*driftproof.Lease) {}}})).Join(bg, "p"), "joining")
		})
	})
	lease := must(client.Acquire(within(20*time.Second), "bystander"))
	time.Sleep(15 * time.Second)

	var longest atomic.Int64
	go func() {
		for {
			began := time.Now()
			must(lease.Append(nil, random(10)))
			longest.Store(max(longest.Load(), int64(time.Since(began))))
		}
	}()
	time.Sleep(time.Second)
	longest.Store(0)
	need(admin.RevokeKey(bg, revoked.ID), "revoking")
	time.Sleep(100 * time.Millisecond)
	waited := time.Duration(longest.Load())
	if waited > 30*time.Millisecond {
		exit(1, "BUG: a bystander's append waited for the revoke, for %v", waited)
	}
	exit(0, "ok: the longest append took %v", waited)
}
