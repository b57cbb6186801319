package server_test

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
)

var errStopped = errors.New("stopped")

// countingState counts events, and refuses one.
type countingState struct {
	count  int
	stopAt driftproof.Seq
}

func (s *countingState) Handle(e driftproof.Event) ([]driftproof.Item, error) {
	if e.Seq == s.stopAt {
		return nil, errStopped
	}
	s.count++
	return nil, nil
}

func (s *countingState) MarshalBinary() ([]byte, error) { return []byte(strconv.Itoa(s.count)), nil }

func (s *countingState) UnmarshalBinary(data []byte) (err error) {
	s.count, err = strconv.Atoi(string(data))
	return err
}

func TestAStateWhoseSnapshotIsInAGapIsRebuiltFromTheInbox(t *testing.T) {
	loseASnapshot(t).countUpTo(70)
}

func TestAStateThatCannotBeBuiltAnewAcrossAGapNamesTheWaysOn(t *testing.T) {
	c, publish := startWithInbox(t)
	admin := c.client.Admin()
	publishRun := func(events int) {
		publish(events)
		c.check(admin.Erase(c.ctx)) // which seals
	}
	publishRun(5)
	publishRun(23)
	publishRun(72)
	c.countUpTo(40)
	c.countUpTo(50)
	c.loseRuns("*-23e-*")
	c.check(admin.Forced().Seek(c.ctx, "scans/block/0", driftproof.SeekOptions{Cursor: []byte("28+")}))
	b, err := c.client.AcquireBlock(c.ctx, "scans", 0)
	c.check(err)
	err = b.ReadInboxWithState("in", "state", &countingState{stopAt: 70})
	if advice := "to keep the state, run `driftproof pool seek scans/block/0 --cursor 39`"; err == nil || !strings.Contains(err.Error(), advice) {
		t.Fatalf("the block stops with %v", err)
	}
	c.check(b.Release(c.ctx))
	c.check(admin.Seek(c.ctx, "scans/block/0", driftproof.SeekOptions{Cursor: []byte("39")}))
	c.countUpTo(70)
}

// startWithInbox returns a cluster that merges no runs, with the inbox "in" and the pool "scans".
func startWithInbox(t *testing.T) (c *historyCluster, publish func(events int)) {
	c = startHistoryCluster(t, nil)
	c.options.FanIn = 1000
	c.restartHolders(func() {})
	admin := c.client.Admin()
	c.check(admin.PutInbox(c.ctx, driftproof.Inbox{Name: "in", Partitions: 1}))
	c.check(admin.PutPool(c.ctx, driftproof.Pool{Name: "scans", Shards: 1, Partitions: 1, StartPaused: true}))
	p, err := c.client.NewProducer(c.ctx, "in", driftproof.ProducerOptions{})
	c.check(err)
	return c, func(events int) { c.check(p.Publish(c.ctx, make([]driftproof.Message, events)...)) }
}

// loseASnapshot returns a cluster in which the latest snapshot of the block scans/0 is in a gap.
func loseASnapshot(t *testing.T) *historyCluster {
	c, publish := startWithInbox(t)
	publish(100)
	c.countUpTo(40)
	c.check(c.write(1)) // so that only the second snapshot has a run to itself
	c.countUpTo(50)
	c.countUpTo(60)
	c.check(c.write(1))
	c.check(c.client.Admin().Erase(c.ctx))
	c.loseRuns("*-1e-*")
	return c
}

func (c *historyCluster) countUpTo(stopAt driftproof.Seq) {
	c.t.Helper()
	b, err := c.client.AcquireBlock(c.ctx, "scans", 0)
	c.check(err)
	state, ended := &countingState{stopAt: stopAt}, make(chan error, 1)
	go func() { ended <- b.ReadInboxWithState("in", "state", state) }()
	patient, cancel := context.WithTimeout(c.ctx, 20*time.Second)
	defer cancel()
	select {
	case err = <-ended:
	case <-patient.Done():
		c.t.Fatal("the block neither goes on nor fails")
	}
	if !errors.Is(err, errStopped) || state.count != int(stopAt)-1 {
		c.t.Fatalf("before event %d the state counts %d: %v", stopAt, state.count, err)
	}
	c.check(b.Release(c.ctx))
	c.check(c.client.Admin().Erase(c.ctx)) // which seals
}
