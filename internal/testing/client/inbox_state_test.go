package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/inbox"
)

var errCrashed = errors.New("crashed")

// tally counts each subject's events. Its snapshot takes two parts.
type tally struct {
	Counts  map[string]int
	Padding string

	crashAt driftproof.Seq
	handled int
}

func (s *tally) Handle(e driftproof.Event) ([]driftproof.Item, error) {
	if e.Seq == s.crashAt {
		return nil, errCrashed
	} else if s.Counts == nil {
		s.Counts, s.Padding = map[string]int{}, strings.Repeat("x", 1<<20)
	}
	s.handled++
	if s.Counts[e.Subject]++; e.Seq%1000 != 0 {
		return nil, nil
	}
	return []driftproof.Item{{Data: fmt.Append(nil, s.total())}}, nil
}

func (s *tally) total() (sum int) {
	for _, n := range s.Counts {
		sum += n
	}
	return sum
}

func (s *tally) MarshalBinary() ([]byte, error)    { return json.Marshal(s) }
func (s *tally) UnmarshalBinary(data []byte) error { return json.Unmarshal(data, s) }

type tallying struct {
	t    *testing.T
	ctx  context.Context
	c    *driftproof.Client
	pool string
}

func startTallying(t *testing.T, events int) tallying {
	ctx, cluster := start(t, oneServer)
	c := cluster.Client(longLease)
	check(t, c.Admin().PutInbox(ctx, driftproof.Inbox{Name: "in", Partitions: 1}))
	check(t, c.Admin().PutPool(ctx, driftproof.Pool{Name: "scans", Shards: 1, Partitions: 1, StartPaused: true}))
	p := must(c.NewProducer(ctx, "in", driftproof.ProducerOptions{}))(t)
	sendAll(ctx, t, p, 1, events)
	must(p.Flush(ctx))(t)
	return tallying{t, ctx, c, "scans"}
}

// until has a new holder read up to an event, at which it crashes.
func (r tallying) until(crashAt driftproof.Seq) (*tally, error) {
	b, state := must(r.c.AcquireBlock(r.ctx, r.pool, 0))(r.t), &tally{crashAt: crashAt}
	defer func() { check(r.t, b.Release(r.ctx)) }()
	err := b.ReadInboxWithState("in", "state", state)
	wantError(r.t, b.ReadInboxWithState("in", "state", state), driftproof.ErrInvalid)
	return state, err
}

func (r tallying) want(crashAt driftproof.Seq, total int) *tally {
	r.t.Helper()
	state, err := r.until(crashAt)
	if wantError(r.t, err, errCrashed); state.total() != total {
		r.t.Fatalf("before event %d the state counts %d, and not %d", crashAt, state.total(), total)
	}
	return state
}

func TestAStateCountsEachEventOnceThroughTakeovers(t *testing.T) {
	const events = 260_000
	r := startTallying(t, events)
	r.want(500, 499)
	r.want(250_500, 250_499)
	if state := r.want(250_600, 250_599); state.handled > 150_000 {
		t.Errorf("a new holder has handled %d events, so it found no snapshot", state.handled)
	}
	must(r.c.Admin().Trim(r.ctx, "in/0", 250_500))(t) // that holder took one at once
	if state := r.want(events, events-1); state.handled != events-250_500 {
		t.Errorf("a new holder has handled %d events", state.handled)
	}
	for e, err := range r.c.Read(r.ctx, "scans/0", driftproof.ReadOptions{}) {
		if check(t, err); !bytes.Equal(e.Data, fmt.Append(nil, 1000*e.Seq)) {
			t.Fatalf("item %d counts %s events", e.Seq, e.Data)
		}
	}
}

func TestAStateIsNeverLoadedFromHalfASnapshotOrAheadOfItsCursor(t *testing.T) {
	r := startTallying(t, 100)
	r.want(40, 39)
	r.want(50, 49) // its snapshot stands at 39
	store := must(r.c.Acquire(r.ctx, "state/scans/0"))(t)
	must(store.Append(store.Cursor(), []byte("the first part of a holder that was killed")))(t)
	if state := r.want(60, 59); state.handled != 20 {
		t.Errorf("beside a stream that another holds, a new holder has handled %d events", state.handled)
	}
	check(t, store.Release(r.ctx))

	check(t, r.c.Admin().Seek(r.ctx, "scans/block/0", driftproof.SeekOptions{Cursor: []byte("10")}))
	r.want(70, 69)
}

func TestAStateStopsForEventsThatAreGoneUntilTheyAreGivenUp(t *testing.T) {
	r := startTallying(t, 100)
	r.want(50, 49)
	must(r.c.Admin().Forced().Trim(r.ctx, "in/0", 21))(t)
	if _, err := r.until(60); err == nil || !strings.Contains(err.Error(), "--cursor 49+") {
		t.Fatalf("with 20 events gone, the error is %v", err)
	}
	check(t, r.c.Admin().Seek(r.ctx, "scans/block/0", driftproof.SeekOptions{Cursor: []byte("49+")}))
	r.want(60, 59-20)
	r.want(70, 69-20)
}

func TestASeekThatCannotWorkLeavesTheSnapshotAlone(t *testing.T) {
	r := startTallying(t, 100)
	r.want(40, 39)
	r.want(50, 49) // its snapshot stands at 39
	must(r.c.Admin().Trim(r.ctx, "in/0", 40))(t)
	for _, back := range []driftproof.SeekOptions{{Start: true}, {Cursor: []byte("10")}} {
		check(t, r.c.Admin().Seek(r.ctx, "scans/block/0", back))
		if _, err := r.until(60); err == nil || !strings.Contains(err.Error(), "--cursor 39`") {
			t.Errorf("before the only snapshot, the error is %v", err)
		}
	}
	check(t, r.c.Admin().Seek(r.ctx, "scans/block/0", driftproof.SeekOptions{Cursor: []byte("49")}))
	r.want(60, 59)

	check(t, r.c.Admin().Seek(r.ctx, "state/scans/0", driftproof.SeekOptions{Start: true}))
	check(t, r.c.Admin().Seek(r.ctx, "scans/block/0", driftproof.SeekOptions{Cursor: []byte("0+")}))
	r.want(60, 59-39)
}

func TestTwoPoolsOfOneProgramKeepTheirSnapshotsApart(t *testing.T) {
	r := startTallying(t, 100)
	r.want(40, 39)
	r.want(50, 49)
	must(r.c.Admin().Forced().Trim(r.ctx, "in/0", 21))(t)
	canary := r
	canary.pool = "canary"
	check(t, r.c.Admin().PutPool(r.ctx, driftproof.Pool{Name: "canary", Shards: 1, Partitions: 1, StartPaused: true}))
	check(t, r.c.Admin().Seek(r.ctx, "canary/block/0", driftproof.SeekOptions{Cursor: []byte("20+")}))
	canary.want(30, 29-20)
	r.want(60, 59)
}

// The servers count no snapshot that is older than its inbox.
func TestAStateHoldsBackAnInboxThatWasCreatedAgain(t *testing.T) {
	r := startTallying(t, 0)
	b, ended := must(r.c.AcquireBlock(r.ctx, "scans", 0))(t), make(chan error, 1)
	store := must(r.c.Acquire(r.ctx, "state/scans/0"))(t)
	must(store.Append([]byte("1 1 0"+inbox.SuffixOf("in")), must(new(tally).MarshalBinary())(t)))(t)
	check(t, store.Release(r.ctx))
	check(t, r.c.Admin().DeletePool(r.ctx, "in"))
	check(t, r.c.Admin().PutInbox(r.ctx, driftproof.Inbox{Name: "in", Partitions: 1}))
	go func() { ended <- b.ReadInboxWithState("in", "state", &tally{crashAt: 50}) }()
	p := must(r.c.NewProducer(r.ctx, "in", driftproof.ProducerOptions{}))(t)
	sendAll(r.ctx, t, p, 1, 100)
	must(p.Flush(r.ctx))(t)
	wantError(t, <-ended, errCrashed)
	if readers := must(r.c.Admin().UnreadBy(r.ctx, "in/0", 101))(t); !strings.Contains(strings.Join(readers, " "), "state/scans") {
		t.Errorf("the inbox's events are needed by %q", readers)
	}
}

// A size limit spares only the snapshot that its stream's cursor names.
func TestAFirstSnapshotIsNamedFromItsFirstPartOn(t *testing.T) {
	r := startTallying(t, 10)
	b := must(r.c.AcquireBlock(r.ctx, "scans", 0))(t)
	seen := make(chan driftproof.ShardInfo, 1)
	go func() {
		for {
			if info, err := r.c.Describe(r.ctx, "state/scans/0"); err != nil || info.Next > 1 {
				seen <- info
				return
			}
		}
	}()
	wantError(t, b.ReadInboxWithState("in", "state", &tally{crashAt: 1, Padding: strings.Repeat("x", 32<<20)}), errCrashed)
	if info := <-seen; string(info.Cursor) != "1 33 0"+inbox.SuffixOf("in") {
		t.Errorf("with %d parts stored, the cursor is %q", info.Next-1, info.Cursor)
	}
	check(t, b.Release(r.ctx))

	store := must(r.c.Acquire(r.ctx, "state/scans/0"))(t)
	must(store.Append([]byte("34 35 0"+inbox.SuffixOf("in")), []byte("the first part of a holder that was killed")))(t)
	check(t, store.Release(r.ctx))
	r.want(5, 4)
}
