package client_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
	"github.com/driftproof/driftproof/internal/storage"
)

func TestAResizeSkipsNothing(t *testing.T) {
	ctx, cluster := start(t, driftprooftest.Options{Servers: 1})
	client := cluster.Client(longLease, quiet)
	const streams = 24
	admin, scan, got := client.Admin(), scanner(ctx, t, client, streams), newConsumed(t)
	group := driftproof.Group{Name: "g", Prefix: "scans/", Shares: 2}
	check(t, admin.PutGroup(ctx, group))
	check(t, admin.ResizeGroup(ctx, "g", 3)) // before it has any position

	total := 0
	for _, shares := range []int{5, 1, 4} {
		scan()
		total += streams
		stop := got.join(ctx, client)
		got.await(total)
		wantError(t, admin.ResizeGroup(ctx, "g", shares), driftproof.ErrRefused)
		wantError(t, admin.DeleteGroup(ctx, "g"), driftproof.ErrRefused)
		stop()

		// Only share 0 gets the next events, so the others are behind it.
		scan()
		stop = inBackground(ctx, t, func(ctx context.Context) error {
			return client.Consume(ctx, "g", func(s *driftproof.Share) error {
				if s.Index() == 0 {
					return got.handle(s)
				}
				<-s.Draining().Done()
				return nil
			})
		})
		eventually(t, "share 0 is ahead", func() bool {
			got.mu.Lock()
			defer got.mu.Unlock()
			return got.total > total
		})
		stop()
		total += streams
		eventually(t, "the group is resized", func() bool { return admin.ResizeGroup(ctx, "g", shares) == nil })
	}
	stop := got.join(ctx, client)
	got.await(total)
	stop()

	refusals := make(chan error, 1)
	stop = inBackground(ctx, t, func(ctx context.Context) error {
		return client.Consume(ctx, "g", func(s *driftproof.Share) error {
			for _, err := range s.PagesFrom(nil, driftproof.PageOptions{}) {
				select {
				case refusals <- err:
				default:
				}
			}
			return nil
		})
	})
	wantError(t, receive(ctx, t, refusals), driftproof.ErrInvalid)
	stop()

	wantError(t, admin.ResizeGroup(ctx, "g", 0), driftproof.ErrInvalid)
	wantError(t, admin.ResizeGroup(ctx, "scans", 2), driftproof.ErrInvalid)
	wantError(t, admin.DeleteGroup(ctx, "scans"), driftproof.ErrNotFound)
	token := must(client.Describe(ctx, "g/0"))(t).Token
	eventually(t, "the group is deleted", func() bool { return admin.DeleteGroup(ctx, "g") == nil })
	check(t, admin.PutGroup(ctx, group))
	again := newConsumed(t)
	again.join(ctx, client)
	if again.await(total); must(client.Describe(ctx, "g/0"))(t).Token <= token {
		t.Errorf("the new group's token is not above %d", token)
	}
}

func TestAResizedGroupMissesOnlyWhatNoShareHadHandled(t *testing.T) {
	t.Run("trimmed", func(t *testing.T) { trimAroundResizes(t, false) })
	t.Run("freed", func(t *testing.T) { trimAroundResizes(t, true) })
}

func trimAroundResizes(t *testing.T, freed bool) {
	d := newDock(t)
	admin := d.client.Admin()
	check(t, admin.ResizeGroup(d.ctx, "g", 2))
	d.write(4)
	d.readOneOfTwoShares()
	d.write(2)
	check(t, admin.ResizeGroup(d.ctx, "g", 3))
	check(t, admin.ResizeGroup(d.ctx, "g", 1))
	if d.trim(4); freed {
		check(t, admin.Erase(d.ctx))
	}
	d.want(4, 5, 6)

	d.write(2)
	check(t, admin.ResizeGroup(d.ctx, "g", 2))
	d.trim(8)
	check(t, admin.ResizeGroup(d.ctx, "g", 1))
	d.wantTrimmed()
}

// readOneOfTwoShares lets the dock's share catch up.
func (d dock) readOneOfTwoShares() {
	ctx, stop := context.WithCancel(d.ctx)
	defer stop()
	check(d.t, d.client.Consume(ctx, "g", func(s *driftproof.Share) error {
		if uint32(s.Index()) != (storage.Share{Of: 2}).ShareOf(1) { // the id of the dock. The other share stays at the start
			<-s.Draining().Done()
			return nil
		}
		for page, err := range s.Pages(driftproof.PageOptions{}) {
			if err != nil || page.CaughtUp {
				stop()
				<-s.Draining().Done()
			}
		}
		return nil
	}))
}

func TestNoResizeForgetsWhatAShareHasHandled(t *testing.T) {
	for name, wayOut := range map[string]func(dock){
		"catching up": func(d dock) {
			ctx, stop := context.WithCancel(d.ctx)
			defer stop()
			var behind atomic.Int64
			behind.Store(int64(must(d.client.Admin().Pool(ctx, "g"))(d.t).Shards))
			check(d.t, d.client.Consume(ctx, "g", func(s *driftproof.Share) error {
				counted := false
				for page, err := range s.Pages(driftproof.PageOptions{}) {
					if _, missed := errors.AsType[*driftproof.TrimmedError](err); missed {
						d.t.Errorf("events that were handled are reported as missed: %v", err)
						stop()
					} else if page.CaughtUp && !counted {
						if counted = true; behind.Add(-1) == 0 {
							stop()
						}
					}
				}
				return nil
			}))
		},
		"a seek": func(d dock) { check(d.t, d.client.Admin().Seek(d.ctx, "g", driftproof.SeekOptions{Start: true})) },
	} {
		t.Run(name, func(t *testing.T) {
			d := newDock(t)
			admin := d.client.Admin()
			check(t, admin.ResizeGroup(d.ctx, "g", 2))
			d.write(4)
			d.readOneOfTwoShares()
			var err error
			for shares := 64; shares < 84 && err == nil; shares++ {
				err = admin.ResizeGroup(d.ctx, "g", shares)
			}
			d.trim(5)
			wayOut(d)
			if wantError(t, err, driftproof.ErrInvalid); !strings.Contains(err.Error(), "catch up") {
				t.Errorf("the refusal says %v", err)
			}
			eventually(t, "the group is resized", func() bool { return admin.ResizeGroup(d.ctx, "g", 3) == nil })
		})
	}
}
