// A key with 40,000 sessions is revoked while a bystander appends. The control revokes a key that has none.
package main

import (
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
	judgeHoldUp("the revoke", func() error { return admin.RevokeKey(bg, revoked.ID) })
}
