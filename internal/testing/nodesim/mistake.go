package nodesim

import (
	"context"
	"time"

	"github.com/driftproof/driftproof"
)

const mistypedPool = "typo"

// mistypePool creates a pool, gives a shard a token and a cursor, and deletes the pool. Other shards then take its ids.
func (o operator) mistypePool() {
	const name = mistypedPool
	admin, shards := o.c.Admin(), 1+o.IntN(3000)
	if !o.try("create the pool "+name, func(ctx context.Context) error {
		return admin.PutPool(ctx, driftproof.Pool{Name: name, Shards: shards, StartPaused: true})
	}, driftproof.ErrInvalid) { // it may still be there, and larger
		return
	}
	o.try("set a cursor in "+name, func(ctx context.Context) error {
		return admin.Seek(ctx, name+"/0", driftproof.SeekOptions{Cursor: []byte("7")})
	}, driftproof.ErrNotFound)
	o.p.rest(o.w.stormy, o.upTo(time.Second))
	// A cluster that has yet to be upgraded does not know these commands.
	if keep := 1 + o.IntN(shards); o.chance(0.5) {
		o.try("shrink the pool "+name, func(ctx context.Context) error { return admin.ShrinkPool(ctx, name, keep) }, driftproof.ErrInvalid, driftproof.ErrNotFound)
		o.p.rest(o.w.stormy, o.upTo(time.Second))
	}
	o.try("delete the pool "+name, func(ctx context.Context) error { return admin.DeletePool(ctx, name) }, driftproof.ErrInvalid, driftproof.ErrNotFound)
}
