package driftproof

import (
	"context"
	"errors"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/client/identity"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// Dial waits this long for a takeover, so that the shards are free when it returns.
	takeoverWait = 2 * time.Second
	// A predecessor that was still dying at the first look is found by a second.
	secondLook = 400 * time.Millisecond
)

// IdentityFile returns the client's locked file in Config.IdentityDir, or nil if it has none. Do not close it or write to it.
// Give it to a child program that acts on the client's leases, in exec.Cmd.ExtraFiles. They are then not taken over while that child lives.
func (c *Client) IdentityFile() *os.File { return c.identity.Locked() }

// takeOver gives a new client its identity, and ends the sessions of those that have died.
func (c *Client) takeOver(ctx context.Context) {
	if c.config.IdentityDir == "" {
		return
	}
	own, err := identity.Create(c.config.IdentityDir, c.Cluster())
	if err != nil {
		c.config.Logger.Warn("driftproof: the identity folder cannot be used, so a crash will cost a lease time", "folder", c.config.IdentityDir, "error", err)
		return
	}
	c.lock()
	c.identity = own
	c.unlock()
	waiting, looked := clock.WithTimeout(ctx, c.clock, takeoverWait)
	go func() {
		c.endDead()
		if looked(); clock.Sleep(c.closing, c.clock, secondLook) == nil {
			c.endDead()
		}
	}()
	<-waiting.Done()
}

// endDead ends all the sessions together, so that none is dealt the shards of another.
func (c *Client) endDead() {
	var files errgroup.Group
	for _, dead := range c.identity.FindDead(c.clock.Wall()) {
		var closes errgroup.Group
		for _, r := range dead.Closes {
			closes.Go(func() error {
				_, err := c.call(c.closing, &pb.Request{Body: &pb.Request_CloseSession{CloseSession: r}}, 0)
				return err
			})
		}
		files.Go(func() error {
			err := closes.Wait()
			if errors.Is(err, ErrDenied) || c.closing.Err() != nil { // a client with the right key may follow
				return nil
			}
			_ = os.Remove(dead.Path) // another client may have done so
			return err
		})
	}
	if err := files.Wait(); err != nil {
		c.config.Logger.Warn("driftproof: a dead worker's session was not ended, so its shards wait for its lease to run out", "error", err)
	}
}
