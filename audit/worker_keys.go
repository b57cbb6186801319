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
			group.Go(func() {
				for sleep(ctx, 50*time.Millisecond) {
					w.knock(ctx, door, what, secret)
				}
			})
		}
	}
	for sleep(ctx, 500*time.Millisecond) {
		w.revokeInUse(ctx, client)
	}
	group.Wait()
	return nil
}

// revokeInUse revokes a key during the faults. Once that is confirmed, no door may answer even a stale read with it,
// on an open connection or a new one.
func (w *workerCmd) revokeInUse(ctx context.Context, admin *driftproof.Client) {
	key, secret, err := admin.Admin().CreateKey(ctx, driftproof.Key{Name: w.rec.newID(), Role: driftproof.RoleRead})
	if err != nil {
		return
	}
	config := w.config
	config.Key = secret
	user, err := dial(ctx, config)
	if err != nil {
		return
	}
	defer user.Close()
	if admin.Admin().RevokeKey(ctx, key.ID) != nil {
		return
	}
	var group sync.WaitGroup
	for _, door := range w.Addr {
		group.Go(func() { w.knock(ctx, door, "newly revoked", secret) })
	}
	call, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	w.rec.probe("keys", readLast(call, user) != nil, "%s answered a read on an open connection after its key was revoked", user.Door())
	group.Wait()
}

// knock requires that a door serves no read with this key.
func (w *workerCmd) knock(ctx context.Context, door, what, secret string) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	began, config := now(), w.config
	config.Addrs, config.NoDiscovery, config.Key = []string{door}, true, secret
	client, err := driftproof.Dial(ctx, config)
	if err == nil {
		defer client.Close()
		err = readLast(ctx, client)
	}
	w.rec.probe("keys", err != nil, "%s answered a read with a %s key, asked at %s", door, what, clockTime(began))
}

// readLast returns nil if a stale read or an ordinary one is answered.
func readLast(ctx context.Context, client *driftproof.Client) error {
	results := make(chan error, 2)
	for _, stale := range []bool{true, false} {
		go func() {
			var err error
			for _, err = range client.Read(ctx, poolShard(0), driftproof.ReadOptions{Last: 1, Stale: stale}) {
				break
			}
			results <- err
		}()
	}
	if first, second := <-results, <-results; first != nil {
		return second
	}
	return nil
}
