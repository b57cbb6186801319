//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/driftproof/driftproof"
)

// workBlocks copies an endless source into each block that it is dealt. A cursor has the number of items copied so far,
// and the name of its batch.
func (w *workerCmd) workBlocks(ctx context.Context) error {
	client, err := dial(ctx, w.config)
	if err != nil {
		return err
	}
	defer client.Close()
	return w.mayGiveUp(ctx, func() error { return client.WorkBlocks(ctx, blockPool, w.writeBlock) })
}

func parseBlockCursor(cursor string) (position uint64, batch string) {
	_, _ = fmt.Sscan(cursor, &position, &batch) // an empty cursor is the source's start
	return position, batch
}

// blockWriter is one grant of a block.
type blockWriter struct {
	*workerCmd
	block             *driftproof.Block
	rng               *rand.Rand
	batches, position uint64
}

func (w *workerCmd) writeBlock(block *driftproof.Block) error {
	name, token := blockName(block.Index()), uint64(block.Token())
	w.rec.add(entry{Kind: kindGrant, Shard: name, Token: token, Cursor: string(block.Cursor())})
	go w.rec.watch(name, block, block.Draining().Err)
	b := blockWriter{workerCmd: w, block: block, rng: random(w.Seed+token, name)}
	b.position, _ = parseBlockCursor(string(block.Cursor()))
	for block.Draining().Err() == nil {
		start, first := time.Now(), b.position
		if err := b.pipeline(1 + b.rng.IntN(maxDepth)); err != nil {
			return err
		}
		sleep(block.Draining(), time.Duration(b.position-first)*time.Second/time.Duration(w.Rate*blockSize)-time.Since(start))
	}
	return nil
}

// pipeline sends several batches, and then asks what became of them.
func (b *blockWriter) pipeline(depth int) error {
	var sent [][]string
	var refused error
	before := int(b.batches)
	for len(sent) < depth && refused == nil {
		names, cursor, items := b.next()
		if refused = b.block.Send(context.Background(), cursor, items...); refused != nil {
			b.results(names, refused)
		} else {
			sent = append(sent, names)
		}
	}
	stored, err := b.block.Flush(context.Background())
	for i, names := range sent {
		if before+i < stored {
			b.results(names, nil)
		} else {
			b.results(names, cmp.Or(err, errors.New("too few batches were counted, with no error")))
		}
	}
	return errors.Join(refused, err)
}

// next records a batch, and returns its name and those of its parts. One in four only saves the cursor.
func (b *blockWriter) next() (names []string, cursor []byte, items []driftproof.Item) {
	whole, token := b.rec.newID(), uint64(b.block.Token())
	names = []string{whole}
	for _, i := range b.rng.Perm(blockSize)[:b.rng.IntN(8)%(blockSize+1)] {
		shard := b.block.First() + i
		part := entry{Kind: kindSend, Shard: blockShard(shard), Token: token, Batch: b.rec.newID(), Whole: whole, Count: 1 + b.rng.Uint64N(b.Batch)}
		b.rec.add(part)
		names = append(names, part.Batch)
		for _, data := range payloads(part.Batch, part.Count) {
			items = append(items, driftproof.Item{Shard: shard, Data: data})
		}
	}
	b.batches++
	b.position += uint64(len(items))
	cursor = fmt.Appendf(nil, "%d %s", b.position, whole)
	b.rec.add(entry{Kind: kindBatch, Shard: blockName(b.block.Index()), Token: token, Batch: whole, Seq: b.batches, Cursor: string(cursor)})
	return names, cursor, items
}

func (b *blockWriter) results(names []string, err error) {
	for _, name := range names {
		b.result(name, 0, err)
	}
}
