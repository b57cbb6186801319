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
	// Dial waits this long for the service to hear of a takeover, so that no acquire after it finds the shards busy.
	takeoverWait = 2 * time.Second
	// The pause between two looks at a predecessor that may still be dying is this, or a quarter of the time so far.
	leastLookPause = 100 * time.Millisecond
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
		watch, began := own.Watch(), c.clock.Now()
		c.endDead(watch)
		looked()
		for !watch.Over() && clock.Sleep(c.closing, c.clock, max(c.clock.Now().Sub(began)/4, leastLookPause)) == nil {
			c.endDead(watch)
		}
	}()
	<-waiting.Done()
}

// endDead ends all the sessions together, so that none is dealt the shards of another.
func (c *Client) endDead(watch *identity.Watch) {
	var files errgroup.Group
	for _, dead := range watch.Look(c.clock.Wall()) {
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
