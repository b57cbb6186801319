//go:build linux

package main

import (
	"context"
	"sync"
	"time"

	"github.com/driftproof/driftproof"
)

// tryKeys knocks at every door with a key that was never made, and with one that it revoked at its start.
// A door that is starting, or whose disk is old, must not let either in.
func (w *workerCmd) tryKeys(ctx context.Context) error {
	client, err := dial(ctx, w.config)
	if err != nil {
		return err
	}
	defer client.Close()
	key, revoked, err := client.Admin().CreateKey(ctx, driftproof.Key{Name: w.rec.who, Role: driftproof.RoleRead})
	if err != nil {
		return err
	}
	if err := client.Admin().RevokeKey(ctx, key.ID); err != nil {
		return err
	}
	var group sync.WaitGroup
	for _, door := range w.Addr {
		for what, secret := range map[string]string{"wrong": "wrong", "revoked": revoked} {
			config := w.config
			config.Addrs, config.NoDiscovery, config.Key = []string{door}, true, secret
			group.Go(func() {
				for sleep(ctx, 50*time.Millisecond) {
					began := now()
					w.rec.probe("keys", !admits(ctx, config), "%s answered a read with a %s key, asked at %s", door, what, clockTime(began))
				}
			})
		}
	}
	group.Wait()
	return nil
}

// admits says whether a door serves a read, be it a stale one.
func admits(ctx context.Context, config driftproof.Config) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	client, err := driftproof.Dial(ctx, config)
	if err != nil {
		return false
	}
	defer client.Close()
	for _, err = range client.Read(ctx, poolShard(0), driftproof.ReadOptions{Last: 1, Stale: true}) {
		break
	}
	return err == nil
}
