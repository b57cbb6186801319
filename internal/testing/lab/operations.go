package lab

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
	"github.com/driftproof/driftproof/internal/testing/lab/source"
)

// operationLimit is how long an operator waits for one step.
const operationLimit = time.Minute

// operations are the faults that strike no one process. An operator causes most of them, through the public API,
// and each step is taken by the host of the node that it is about.
var operations = map[scenario.Action]func(*host, context.Context, *occurrence) error{
	scenario.AddServer: func(h *host, ctx context.Context, o *occurrence) error {
		if err := h.join(ctx, o.joining); err != nil || o.until == never || !sleepUntil(ctx, h.start().Add(o.until)) {
			return err
		}
		return h.leave(ctx, o.joining)
	},
	scenario.RemoveServer: func(h *host, ctx context.Context, o *occurrence) error { return h.leave(ctx, o.targets[0]) },
	scenario.ReplaceServer: func(h *host, ctx context.Context, o *occurrence) error {
		if err := h.join(ctx, o.joining); err != nil {
			return err
		}
		return h.leave(ctx, o.targets[0])
	},
	scenario.Transfer: func(h *host, ctx context.Context, o *occurrence) error {
		return insist(ctx, func(ctx context.Context) error { return h.client.Admin().TransferLeadership(ctx, o.targets[0].id()) })
	},
	scenario.TakeCores:      (*host).takeCores,
	scenario.Revoke:         (*host).revoke,
	scenario.ReplaceStorage: (*host).replaceStorage,
	scenario.DrainSet:       (*host).drainSet,
}

// insist repeats a step until it succeeds, since the cluster takes one change of membership at a time.
func insist(ctx context.Context, step func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, operationLimit)
	defer cancel()
	for {
		if err := step(ctx); err == nil || !sleep(ctx, 200*time.Millisecond) {
			return err
		}
	}
}

// join adds a server if it is this host's, and in any case waits until it votes.
func (h *host) join(ctx context.Context, p *process) error {
	admin := h.client.Admin()
	if p.here() {
		p.mu.Lock()
		err := p.start()
		p.mu.Unlock()
		if err == nil {
			member := driftproof.Member{ID: p.id(), PeerAddr: p.peer, DoorAddr: p.door}
			err = insist(ctx, func(ctx context.Context) error { return admin.AddMember(ctx, member) })
		}
		if err != nil {
			return fmt.Errorf("adding %s: %w", p.name, err)
		}
	}
	return insist(ctx, func(ctx context.Context) error {
		status, err := admin.Status(ctx)
		if slices.ContainsFunc(status.Members, func(m driftproof.MemberStatus) bool { return m.ID == p.id() && !m.Learner }) {
			return nil
		}
		return errors.Join(fmt.Errorf("%s did not become a voter", p.name), err)
	})
}

// leave removes a server if it is this host's, and ends it.
func (h *host) leave(ctx context.Context, p *process) error {
	if !p.here() {
		return nil
	}
	if l := p.life.Load(); l != nil {
		l.doomed.Store(true) // it may end by itself once it hears
	}
	if err := insist(ctx, func(ctx context.Context) error { return h.client.Admin().RemoveMember(ctx, p.id()) }); err != nil {
		return fmt.Errorf("removing %s: %w", p.name, err)
	}
	p.retire()
	return nil
}

func (h *host) revoke(ctx context.Context, o *occurrence) error {
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(256)
	for _, shard := range o.shards {
		all.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, operationLimit)
			defer cancel()
			info, err := h.client.Describe(ctx, source.Name(shard))
			if err != nil || !info.Held {
				return err
			}
			return h.client.Admin().Revoke(ctx, info.Shard, info.Token)
		})
	}
	return all.Wait()
}
