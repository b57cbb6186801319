package fleet

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/testing/lab/record"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
)

// A few probes fight over one named shard, and note each call for a check of linearizability.
const (
	probes     = 3
	probeLease = 2 * time.Second // short, so that faults end some of their sessions
	// probeTurn is how long the probes keep to a shard, which keeps each history small.
	probeTurn     = time.Second
	probeGap      = 30 * time.Millisecond // at most, between calls
	probePatience = time.Second
)

func probeShard(t time.Duration) string { return fmt.Sprintf("probe-%d", t/probeTurn) }

// ProbeShards returns the shards that the probes use in a scenario.
func ProbeShards(s *scenario.Scenario) (shards []string) {
	for t := time.Duration(0); t < s.Warmup.Duration+s.Duration.Duration; t += probeTurn {
		shards = append(shards, probeShard(t))
	}
	return shards
}

func (r *readers) probe(ctx context.Context, c *driftproof.Client) {
	for r.sleepUntil(ctx, 0) && sleep(ctx, rand.N(probeGap)) {
		now := r.elapsed(record.Now())
		if now >= r.source.End() {
			return
		}
		shard := probeShard(now)
		patience, cancel := context.WithTimeout(ctx, probePatience)
		switch rand.N(3) {
		case 0:
			if read, err := ReadProbe(patience, c, shard); err == nil {
				r.noteProbe(read)
			}
		case 1:
			r.hold(patience, c, shard, c.Acquire)
		default:
			r.hold(patience, c, shard, c.TryAcquire)
		}
		cancel()
	}
}

func (r *readers) noteProbe(p record.Probe) { r.record.Note(record.Now(), record.Note{Probe: &p}) }

// ReadProbe reads the whole of a probes' shard.
func ReadProbe(ctx context.Context, c *driftproof.Client, shard string) (record.Probe, error) {
	p := record.Probe{Shard: shard, Call: record.CallRead, Began: record.Now()}
	for e, err := range c.Read(ctx, shard, driftproof.ReadOptions{}) {
		if err != nil {
			return p, err
		}
		p.Seq++
		p.Digest = record.Chain(p.Digest, uint64(e.Seq), uint64(e.Token), e.Data)
	}
	return p, nil
}

// hold takes the lease, appends a little and releases it. Now and then it has the lease revoked
// while it appends.
func (r *readers) hold(ctx context.Context, c *driftproof.Client, shard string, acquire func(context.Context, string) (*driftproof.Lease, error)) {
	began := record.Now()
	l, err := acquire(ctx, shard)
	if err != nil {
		return
	}
	token := uint64(l.Token())
	r.noteProbe(record.Probe{Shard: shard, Call: record.CallAcquire, Began: began, Token: token, Seq: uint64(l.Next()), Data: string(l.Cursor())})

	held := record.Probe{Shard: shard, Call: record.CallHeld, Token: token}
	observe := func() {
		if since := record.Now(); l.Held() {
			held.HeldFrom, held.HeldUntil = cmp.Or(held.HeldFrom, record.Now()), since
		}
	}
	appends := 1 + rand.N(3)
	var revoking sync.WaitGroup
	if rand.N(100) == 0 {
		appends = 10
		revoking.Go(func() {
			if began := record.Now(); c.Admin().Revoke(ctx, shard, l.Token()) == nil {
				r.noteProbe(record.Probe{Shard: shard, Call: record.CallRevoke, Began: began, Token: token})
			}
		})
	}
	for observe(); appends > 0 && r.probeAppend(ctx, l); appends-- {
		observe()
	}
	revoking.Wait()
	l.StartRelease()
	if observe(); held.HeldFrom != 0 {
		r.noteProbe(held)
	}
}

// probeAppend says whether its event was stored.
func (r *readers) probeAppend(ctx context.Context, l *driftproof.Lease) bool {
	p := record.Probe{
		Shard: l.Shard(), Call: record.CallAppend, Began: record.Now(), Outcome: record.Unknown,
		Token: uint64(l.Token()), Data: fmt.Sprintf("%016x", rand.Uint64()),
	}
	r.noteProbe(p)
	err := l.Send(ctx, []byte(p.Data), []byte(p.Data))
	if err == nil {
		var end driftproof.Seq
		if end, err = l.Flush(ctx); err == nil {
			p.Seq = uint64(end) - 1
		}
	}
	if p.Outcome = outcomeOf(err); p.Outcome != record.Unknown {
		r.noteProbe(p)
	}
	return err == nil
}
