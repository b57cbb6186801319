package nodesim

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/testing/lab/record"
)

const blockPool, partitions, blockLen = "blocks", 2, 2

var blockShards = []string{"blocks/0", "blocks/1", "blocks/2", "blocks/3"}

func blockName(index int) string { return fmt.Sprint(blockPool, "/block/", index) }

// A position is a block's cursor. It says where each of the block's streams stands, so the ledger can judge
// them like any others. If a batch and its cursor were ever stored apart, readers would get events that nobody sent.
type position struct {
	Step    int
	Stored  [blockLen]seq
	Cursors [blockLen]string // that the ledger made up for each stream's last batch
}

// A step is a grant of a block or one of its batches, which may have no parts.
type step struct {
	position
	token   token
	parts   []*batch
	grant   bool
	outcome record.Outcome
}

func (w *world) positionOf(block int, cursor []byte) (p position) {
	if len(cursor) > 0 {
		w.must(json.Unmarshal(cursor, &p), "reading a block's cursor")
	} else if block == 0 {
		return w.adopted
	}
	return p
}

func blocksOf(partitions int) driftproof.Pool {
	return driftproof.Pool{Name: blockPool, Shards: partitions * blockLen, Partitions: partitions, RebalanceDelay: 300 * time.Millisecond}
}

// makeBlocks makes the whole pool, or else its first block out of streams that have had holders of their own.
func (w *world) makeBlocks(d dice, c *driftproof.Client) {
	ctx, want := context.Background(), blocksOf(partitions)
	if w.setup.Adopts {
		want = blocksOf(1)
		want.Adopt = true
		for range 1 + d.IntN(4) {
			i, began := d.IntN(blockLen), w.ledger.now()
			l, err := c.Acquire(ctx, blockShards[i])
			w.must(err, "acquiring a stream to be adopted")
			w.ledger.granted(l, began)
			b := w.ledger.offer(d, l.Shard(), l.Token(), l.Next())
			b.call.Data = "" // a stream's cursor could not become its block's
			_, err = l.Append(nil, b.events...)
			w.ledger.answered(b, err)
			w.must(errors.Join(err, l.Release(ctx)), "appending to a stream to be adopted")
			w.adopted.Stored[i] = b.end() - 1
		}
	}
	w.must(c.Admin().PutPool(ctx, want), "making the blocks")
}

func (w *world) growBlocks() {
	o := w.newOperator("keeper of blocks")
	o.p.rest(w.stormy, o.upTo(w.setup.Length))
	o.insist("grow the pool of blocks", func(ctx context.Context) error { return o.c.Admin().PutPool(ctx, blocksOf(partitions)) })
}

func (w *world) noteStep(block int, s *step) {
	w.ledger.with(blockName(block), func(in *stream) { in.steps = append(in.steps, s) })
}

func (k *worker) workOnBlocks(p *process, c *driftproof.Client) {
	w, began := k.w, k.w.ledger.now()
	err := c.WorkBlocks(w.loaded, blockPool, func(b *driftproof.Block) error {
		at := w.blockGranted(b, began)
		for rounds := pick(p.dice, 10, 1000); rounds > 0 && w.appendToBlock(p.dice, b, &at) == nil; rounds-- {
			if !p.rest(b.Draining(), p.dice.upTo(2*w.setup.AppendGap)) {
				break
			}
		}
		return nil
	})
	w.must(err, k.name+" working on blocks")
}

func (w *world) blockGranted(b *driftproof.Block, began record.Time) position {
	at := w.positionOf(b.Index(), b.Cursor())
	w.noteStep(b.Index(), &step{position: at, token: b.Token(), grant: true, outcome: record.Unknown})
	w.ledger.noteGrant(b.Name(), b.Token(), 1, nil, began)
	for i := range blockLen {
		w.ledger.noteGrant(blockShards[b.First()+i], b.Token(), at.Stored[i]+1, []byte(at.Cursors[i]), began)
	}
	return at
}

// offerToBlock makes up the next batch, for some of the block's shards or none, with their events mixed.
func (w *world) offerToBlock(d dice, b *driftproof.Block, at *position) (s *step, items []driftproof.Item) {
	s = &step{token: b.Token(), outcome: record.Unknown}
	for i := range blockLen {
		if d.chance(0.35) {
			continue
		}
		part := w.ledger.offer(d, blockShards[b.First()+i], b.Token(), at.Stored[i]+1)
		s.parts, at.Stored[i], at.Cursors[i] = append(s.parts, part), part.end()-1, string(part.cursor())
		place := 0
		for _, m := range w.ledger.messages(part) {
			place += d.IntN(len(items) - place + 1)
			items = slices.Insert(items, place, driftproof.Item{Shard: b.First() + i, Subject: m.Subject, Data: m.Data})
			place++
		}
	}
	at.Step++
	s.position = *at
	w.noteStep(b.Index(), s)
	return s, items
}

// appendToBlock sends a few batches, and returns once it has all the answers.
func (w *world) appendToBlock(d dice, b *driftproof.Block, at *position) error {
	answer := func(s *step, err error) {
		for _, part := range s.parts {
			w.ledger.answered(part, err)
		}
		w.ledger.with(b.Name(), func(*stream) {
			if err == nil {
				s.outcome = record.Stored
			} else if errors.Is(err, driftproof.ErrNotStored) {
				s.outcome = record.NotStored
			}
		})
	}
	var sent []*step
	var refusal error
	for n := pick(d, 1, 1, 2, 4); n > 0 && refusal == nil; n-- {
		s, items := w.offerToBlock(d, b, at)
		cursor, _ := json.Marshal(at) // it cannot fail
		if refusal = b.Send(context.Background(), cursor, items...); refusal != nil {
			answer(s, refusal)
		} else {
			sent = append(sent, s)
		}
		w.sleep(d.upTo(time.Microsecond, 3*time.Millisecond))
	}
	stored, err := b.Flush(context.Background())
	first := w.positionOf(b.Index(), b.Cursor()).Step
	for _, s := range sent {
		if s.Step <= first+stored {
			answer(s, nil)
		} else if answer(s, err); err == nil {
			w.failf("promise 6: a flush of %s succeeded, and ended before step %d", b.Name(), s.Step)
		}
	}
	return errors.Join(err, refusal)
}

// describeBlock checks that a stream ends just where its block's cursor says.
func (o operator) describeBlock() {
	shard := o.IntN(len(blockShards))
	if info := o.describe(blockShards[shard]); info.Next != o.w.positionOf(shard/blockLen, info.Cursor).Stored[shard%blockLen]+1 {
		o.w.failf("a batch was stored apart from its cursor: %s ends before number %d, and the cursor is %s", info.Shard, info.Next, info.Cursor)
	}
}

// appendToBlocks takes every block and appends to each of its shards, which shows what became of each batch, and judges the answers by that.
func (w *world) appendToBlocks(d dice, c *driftproof.Client) {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	appended, began := make(chan int), w.ledger.now()
	go func() {
		for left := map[int]bool{0: true, 1: true}; len(left) > 0; {
			delete(left, <-appended)
		}
		stop()
	}()
	w.must(c.WorkBlocks(ctx, blockPool, func(b *driftproof.Block) error {
		at := w.blockGranted(b, began)
		for was := at.Stored; at.Stored[0] == was[0] || at.Stored[1] == was[1]; {
			w.must(w.appendToBlock(d, b, &at), "appending to a block with no fault")
		}
		select {
		case appended <- b.Index():
		case <-ctx.Done():
		}
		<-b.Draining().Done()
		return nil
	}), "taking the blocks")
	for block := range partitions {
		w.ledger.with(blockName(block), func(s *stream) { w.judgeSteps(blockName(block), s.steps) })
	}
}

// judgeSteps holds each answer against the cursor of the next grant.
func (w *world) judgeSteps(name string, steps []*step) {
	for _, s := range steps {
		var next *step
		for _, grant := range steps {
			if grant.grant && grant.token > s.token && (next == nil || grant.token < next.token) {
				next = grant
			}
		}
		if next != nil && (s.outcome == record.NotStored) != (s.Step > next.Step) && s.outcome != record.Unknown {
			w.failf("promise 6: step %d of %s under token %d had the outcome %d, and token %d began at step %d", s.Step, name, s.token, s.outcome, next.token, next.Step)
		}
	}
}
