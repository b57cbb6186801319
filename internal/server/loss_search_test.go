package server_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

// acceptLoss takes both of the operator's steps.
func (c *historyCluster) acceptLoss(gone ...uint64) (driftproof.Loss, error) {
	if loss, err := c.client.Admin().FindLoss(c.ctx); err != nil {
		return loss, err
	}
	return c.client.Admin().AcceptLoss(c.ctx, gone...)
}

// wantNothingLost follows the runbook, and requires that every kept event is then back.
func (c *historyCluster) wantNothingLost() {
	c.t.Helper()
	c.until("the loss is accepted", func() bool {
		loss, err := c.acceptLoss()
		if loss.Streams > 0 {
			c.t.Fatalf("it gave up %+v", loss)
		}
		return err == nil
	})
	c.awaitHealth()
	c.readBack()
}

func (c *historyCluster) objectsAt(address string) []string {
	names, err := filepath.Glob(filepath.Join(address, "*", "*.run"))
	c.check(err)
	return names
}

// copyObjects copies an archive as an S3 tool does, without the claim's empty folders.
func (c *historyCluster) copyObjects(from, to string) {
	for _, name := range c.objectsAt(from) {
		data, err := os.ReadFile(name)
		name = filepath.Join(to, strings.TrimPrefix(name, from))
		c.check(errors.Join(err, os.MkdirAll(filepath.Dir(name), 0o700), os.WriteFile(name, data, 0o600)))
	}
}

// startWithSettledArchive returns a cluster that has nothing more to archive, and a copy of its archive.
func startWithSettledArchive(t *testing.T) (c *historyCluster, address, copied string, store *switches) {
	c, address, store = startWithAttachedArchive(t, false)
	c.check(c.client.Admin().Erase(c.ctx)) // which seals
	c.seal(3)
	c.until("every event is archived", func() bool {
		return !slices.ContainsFunc(c.holders, func(n *local.Node) bool { return len(c.files(n, "*.run")) > len(c.files(n, "*-0e-*.run")) })
	})
	copied = t.TempDir()
	c.whileStopped(func(*local.Node) { c.copyObjects(address, copied) })
	return c, address, copied, store
}

// eraseFirstStream has each object with an event of that stream rewritten under another name.
func (c *historyCluster) eraseFirstStream() {
	_, err := c.client.Admin().Trim(c.ctx, streamName(0), c.leases[0].Next())
	c.check(errors.Join(err, c.client.Admin().Erase(c.ctx)))
}

func TestAnArchiveThatGoesBackToBeforeARewriteLosesNothing(t *testing.T) {
	t.Parallel()
	for name, indexesToo := range map[string]bool{"the nodes have the indexes": false, "the indexes are lost too": true} {
		t.Run(name, func(t *testing.T) {
			c, address, nightly, _ := startWithSettledArchive(t)
			c.eraseFirstStream()
			c.whileStopped(func(n *local.Node) {
				gone := slices.DeleteFunc(c.objectsAt(address), func(name string) bool { return strings.Contains(name, "-0e-") })
				if indexesToo {
					gone = append(gone, c.files(n, "*.index")...)
				}
				for _, name := range gone {
					c.check(os.Remove(name))
				}
				c.copyObjects(nightly, address)
			})
			c.wantNothingLost()
		})
	}
}

// A node may have been slow to fetch the indexes of the rewritten objects, or down. It then finds the objects that it knows.
func TestAnArchiveThatGoesBackLosesNothingBesideANodeWithTheEarlierIndexes(t *testing.T) {
	c, address, nightly, _ := startWithSettledArchive(t)
	behind, earlier := c.holders[2], map[string][]byte{}
	for _, name := range c.files(behind, "*.index") {
		data, err := os.ReadFile(name)
		c.check(err)
		earlier[name] = data
	}
	c.eraseFirstStream()
	c.whileStopped(func(n *local.Node) {
		if n != behind {
			return
		}
		gone := slices.DeleteFunc(slices.Concat(c.objectsAt(address), c.files(n, "*")), func(name string) bool { return strings.Contains(name, "-0e-") })
		for _, name := range gone {
			c.check(os.Remove(name))
		}
		for name, data := range earlier {
			c.check(os.WriteFile(name, data, 0o600))
		}
		c.copyObjects(nightly, address)
	})
	c.wantNothingLost()
}

// saveDisks returns a function that puts the servers' disks back, starts any other nodes, and vouches.
func (c *historyCluster) saveDisks() (goBack func(stopped ...*local.Node)) {
	saved := c.t.TempDir()
	c.whileStopped(func(n *local.Node) { c.check(os.CopyFS(filepath.Join(saved, n.Name), os.DirFS(n.Dir))) })
	return func(stopped ...*local.Node) {
		c.check(c.client.Close())
		c.whileStopped(func(n *local.Node) {
			c.check(errors.Join(os.RemoveAll(n.Dir), os.CopyFS(n.Dir, os.DirFS(filepath.Join(saved, n.Name)))))
		})
		for _, n := range stopped {
			c.start(n)
		}
		c.client = c.dial(driftproof.Config{Addrs: c.layout.Addrs()})
		c.until("the cluster has recovered", func() bool {
			if status, err := c.client.Admin().Status(c.ctx); err == nil && status.Leader != 0 {
				return !strings.Contains(strings.Join(status.Reasons, ""), "recovery")
			}
			for _, n := range c.layout.Servers {
				_ = c.client.Admin().VouchWith(c.ctx, n.ID, noWait) // or else the next try does
			}
			return false
		})
	}
}

func TestARecoveryThatCannotSeeTheArchiveLosesOnlyWhatWasTrimmed(t *testing.T) {
	c, address, _, _ := startWithSettledArchive(t)
	goBack := c.saveDisks()
	c.eraseFirstStream()
	last := t.TempDir()
	for _, to := range []string{t.TempDir(), last} {
		_, err := c.client.Admin().MoveArchive(c.ctx, to)
		c.check(err)
		c.until("the move has ended", func() bool { return len(c.archive().Left) == 0 })
	}
	goBack()
	c.until("the last move is repeated", func() bool { _, err := c.client.Admin().MoveArchive(c.ctx, last); return err == nil })
	_, err := c.client.Admin().ForgetArchive(c.ctx, address)
	c.check(err)
	c.until("the loss is accepted", func() bool {
		loss, err := c.acceptLoss()
		if err == nil && (loss.Streams != 1 || loss.Lost[0].Shard != streamName(0)) {
			t.Fatalf("it gave up %+v", loss)
		}
		return err == nil
	})
	c.awaitHealth()
	c.readBack()
}

func TestACopyThatArrivesAfterTheMoveHasBegunIsTakenOver(t *testing.T) {
	c, first, tape, store := startWithSettledArchive(t)
	admin, second := c.client.Admin(), t.TempDir()
	store.off.Store(true)
	c.until("the move begins", func() bool { _, err := admin.MoveArchive(c.ctx, second); return err == nil })
	_, err := admin.ForgetArchive(c.ctx, first)
	c.check(err)
	c.copyObjects(tape, second)
	c.wantLossRefused("run `driftproof archive move`")
	_, err = admin.MoveArchive(c.ctx, second)
	c.check(err)
	c.awaitHealth()
	c.readBack()
}

func TestAnErasureWaitsForACopyAtTheArchivesAddress(t *testing.T) {
	c, _, tape, _ := startWithSettledArchive(t)
	admin, second := c.client.Admin(), t.TempDir()
	c.until("the move begins", func() bool { _, err := admin.MoveArchive(c.ctx, second); return err == nil })
	c.copyObjects(tape, second)
	_, err := admin.Trim(c.ctx, streamName(0), c.leases[0].Next())
	c.check(err)
	erasure, err := admin.BeginErasure(c.ctx)
	c.check(err)
	c.until("the erasure names the copy", func() bool {
		e, err := admin.Erasure(c.ctx)
		if c.check(err); e.Done {
			t.Fatal("the erasure has ended, and the copy has its events")
		}
		return strings.Contains(strings.Join(e.Waiting, ""), "does not use")
	})
	_, err = admin.MoveArchive(c.ctx, second)
	c.check(errors.Join(err, admin.AwaitErasure(c.ctx, erasure.Index, nil)))
	if left, _ := filepath.Glob(filepath.Join(second, "test", "*.run")); len(left) > 0 {
		t.Errorf("the copy still has %v", left)
	}
}

// replaceDead has a node that is stopped replaced.
func (c *historyCluster) replaceDead(dead *local.Node) {
	c.beginReplacing(dead)
	c.awaitHealth()
}

func (c *historyCluster) beginReplacing(dead *local.Node) {
	fresh, err := c.layout.AddStorage()
	c.check(err)
	c.start(fresh)
	_, err = c.client.Admin().ReplaceStorageNode(c.ctx, dead.ID, driftproof.StorageNode{ID: fresh.ID, PeerAddr: fresh.Peer})
	c.check(err)
	c.holders = append(slices.DeleteFunc(slices.Clone(c.holders), func(n *local.Node) bool { return n == dead || n == fresh }), fresh)
}

// loseDisksBut empties the disks of the set's members, and starts a former one.
func (c *historyCluster) loseDisksBut(former *local.Node) {
	c.whileStopped(func(n *local.Node) { c.check(os.RemoveAll(n.Dir)) })
	c.start(former)
}

func TestAFormerNodesRunWithAWrongBitCostsOnlyThatBlock(t *testing.T) {
	c := unmergedSet(t)
	noise := make([]byte, 40<<10)
	_, _ = rand.Read(noise)
	harmed, err := c.client.Acquire(c.ctx, "harmed") // whose id is the highest, so its events end the run's blocks
	c.check(errors.Join(err, c.write(10)))
	_, err = harmed.Append(nil, noise, noise)
	c.check(err)
	former := c.holders[0]
	name := filepath.Join(former.Dir, c.setDir, "runs", c.writeRun(0, "*-82e-*"))
	c.stop(former)
	c.replaceDead(former)
	file, err := os.ReadFile(name)
	c.check(err)
	file[len(file)-20<<10] ^= 1
	c.check(os.WriteFile(name, file, 0o600))
	c.loseDisksBut(former)
	c.until("the loss is accepted", func() bool {
		loss, err := c.acceptLoss()
		if err == nil && loss.Streams != 1 {
			t.Fatalf("it gave up %+v", loss)
		}
		return err == nil
	})
	_, err = c.client.Admin().Trim(c.ctx, "harmed", 3) // or else a feed stops at the gap
	c.check(err)
	c.awaitHealth()
	c.readBack()
}

func TestAFormerNodeThatMissedAnErasureGivesItsCopyWhichIsThenErased(t *testing.T) {
	c := unmergedSet(t)
	c.writeRun(10, "*-80e-*")
	former := c.holders[0]
	c.stop(former)
	c.replaceDead(former)
	c.eraseFirstStream()
	c.loseFolders("runs", "bundles") // so they still know that the erasure has ended on their disks
	c.start(former)
	c.wantNothingLost()
	c.until("no member has the erased events", func() bool {
		return !slices.ContainsFunc(c.holders, func(n *local.Node) bool { return len(c.files(n, "*-70e-*")) == 0 })
	})
}

func TestALossIsRefusedWhileAFormerNodeHasItsBundles(t *testing.T) {
	c := unmergedSet(t)
	former := c.holders[0]
	c.stop(c.holders[1]) // so that an append needs the first node
	c.check(c.write(20))
	c.start(c.holders[1])
	c.awaitHealth()
	c.stop(former)
	c.replaceDead(former)
	c.seal(4)
	c.loseDisksBut(former)
	c.until("the refusal names the bundles", func() bool {
		loss, err := c.acceptLoss()
		if err == nil {
			t.Fatalf("it gave up %+v", loss)
		}
		return strings.Contains(err.Error(), "has bundles that may hold lost events")
	})
	c.stop(former)
	c.until("the loss is accepted without it", func() bool { _, err := c.acceptLoss(former.ID); return err == nil })
}

func (c *historyCluster) wantLossRefusedFor(former *local.Node) {
	c.t.Helper()
	c.until("the refusal names the former node", func() bool {
		loss, err := c.acceptLoss()
		if err == nil {
			c.t.Fatalf("it gave up %+v", loss)
		}
		return strings.Contains(err.Error(), fmt.Sprintf("former node %d does not answer", former.ID))
	})
}

func TestALossIsRefusedWhileAFormerNodeIsDown(t *testing.T) {
	c := unmergedSet(t)
	c.writeRun(10, "*-80e-*")
	former := c.holders[0]
	c.stop(former)
	c.replaceDead(former)
	c.loseFolders("runs", "bundles")
	c.wantLossRefusedFor(former)
	c.start(former)
	c.wantNothingLost()
}

// A member was away, so the state has kept the window's verdicts for it.
func TestAFormerNodesBundlesMakeALostRunAgainIfTheirVerdictsAreKept(t *testing.T) {
	c := unmergedSet(t)
	former, away := c.holders[0], c.holders[1]
	c.stop(away) // so that an append needs the first node
	c.check(c.write(20))
	c.start(away)
	c.awaitHealth()
	c.stop(former)
	c.replaceDead(former)
	c.stop(away)
	c.seal(4)
	c.check(os.RemoveAll(away.Dir))
	c.holders = c.holders[1:]
	c.loseDisksBut(former)
	c.start(away)
	c.wantNothingLost()
}

func TestARecoveryEndsOnceAnArchiveThatIsGoneHasBeenGivenUp(t *testing.T) {
	c, first, tape, store := startWithSettledArchive(t)
	goBack := c.saveDisks()
	store.off.Store(true)
	var operator sync.WaitGroup
	defer operator.Wait()
	admin := c.dial(driftproof.Config{Addrs: c.layout.Addrs()}).Admin()
	operator.Go(func() {
		for _, step := range []func() bool{
			func() bool {
				status, _ := admin.Status(c.ctx)
				return strings.Contains(strings.Join(status.Reasons, ""), "recovery") && strings.Contains(fmt.Sprint(status), errOff.Error())
			},
			func() bool { _, err := admin.MoveArchive(c.ctx, tape); return err == nil },
			func() bool { _, err := admin.ForgetArchive(c.ctx, first); return err == nil },
		} {
			for c.ctx.Err() == nil && !step() {
				time.Sleep(20 * time.Millisecond)
			}
		}
	})
	goBack()
	c.awaitHealth()
	c.readBack()
}
