//go:build linux

package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof"
)

// secret is a stream whose events can be found on a disk. Each has the needle amid random bytes, which no codec packs.
type secret struct {
	shard  string
	needle []byte
}

func randomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data) // it never fails
	return data
}

// plantSecret begins the stream that the next erasure is to remove, so that it has time to reach the runs.
func (c *cluster) plantSecret() {
	c.secret = &secret{"secret-" + c.rec.newID(), randomBytes(16)}
	c.asOperator("erasure", func(ctx context.Context, client *driftproof.Client) error { return c.secret.write(ctx, client) })
}

// write appends a small event and a large one with the needle, and then the others.
func (s *secret) write(ctx context.Context, client *driftproof.Client, others ...[]byte) error {
	l, err := client.Acquire(ctx, s.shard)
	if err != nil {
		return err
	}
	around := func(size int) []byte { return slices.Concat(randomBytes(size), s.needle, randomBytes(size)) }
	for _, event := range append([][]byte{around(500), around(150_000)}, others...) {
		if _, err := l.Append(nil, event); err != nil {
			return err
		}
	}
	return l.Release(ctx)
}

// erase checks an erasure during which a node suffers a fault.
func (t *track) erase([]*process) {
	t.eraseSecret(func(erase func()) { t.meanwhile(slices.Concat(t.servers, t.setNodes()), erase) })
	t.plantSecret()
	t.spoiled.Store(true)
}

// eraseSecret adds to the secret, and trims and erases all but a last, harmless event. The disks are searched as
// soon as the command returns. They are searched before it too, or finding nothing would prove nothing.
func (c *cluster) eraseSecret(during func(erase func())) {
	const keptSeq = 5
	s, kept := c.secret, payload("kept", 0)
	c.asOperator("erasure", func(ctx context.Context, client *driftproof.Client) error { return s.write(ctx, client, kept) })
	c.rec.probe("erasure", len(c.filesWith(s.needle)) > 0, "the search cannot find %s even before it is trimmed", s.shard)
	c.asOperator("erasure", func(ctx context.Context, client *driftproof.Client) error {
		return c.rec.trim(ctx, client, c.seed, s.shard, keptSeq)
	})
	during(func() {
		err := retry(func() error {
			_, err := c.driftproof("erase", "--no-discovery")
			return err
		})
		left := c.filesWith(s.needle)
		c.rec.probe("erasure", err == nil && len(left) == 0, "erase gave %v, and events of %s, with the bytes %x, are in %v", err, s.shard, s.needle, left)
	})
	c.asOperator("erasure", func(ctx context.Context, client *driftproof.Client) error {
		for event, err := range client.Read(ctx, s.shard, driftproof.ReadOptions{}) {
			if err != nil || event.Seq == keptSeq && bytes.Equal(event.Data, kept) {
				return err
			}
		}
		return errors.New("the erasure took an event that was not trimmed from " + s.shard)
	})
}

// filesWith searches the archive, the data folder of every member, and each server's record.
func (c *cluster) filesWith(needle []byte) []string {
	roots := []string{c.path("archive")}
	for _, p := range slices.Concat(c.servers, c.setNodes()) {
		roots = append(roots, c.path("data", p.name))
	}
	for _, p := range c.servers {
		records, _ := filepath.Glob(c.path("state", "driftproof", "servers", fmt.Sprint("*.", p.id))) // the pattern is well formed
		roots = append(roots, records...)
	}
	return search(needle, roots...)
}

func search(needle []byte, roots ...string) (found []string) {
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU()/4 + 1)
	for _, root := range roots {
		// Files come and go meanwhile, so errors are expected.
		_ = filepath.WalkDir(root, func(path string, _ fs.DirEntry, _ error) error {
			group.Go(func() error {
				if data, _ := os.ReadFile(path); bytes.Contains(data, needle) {
					mu.Lock()
					defer mu.Unlock()
					found = append(found, path)
				}
				return nil
			})
			return nil
		})
	}
	_ = group.Wait()
	return found
}
