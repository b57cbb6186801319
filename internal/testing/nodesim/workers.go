package nodesim

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/testing/lab/record"
)

// A worker takes shards from the pool and by name, and appends to them. It starts again after a crash.
type worker struct {
	*host
	w *world
	// hooked says that it uses a session with hooks, where others use Work.
	hooked bool
	// appended is called for each append that is confirmed once the faults have ended.
	appended func()
	stopped  func()
	// identity is the locked file of its latest client. It needs world.mu.
	identity *os.File
}

func (w *world) newWorker(i int) {
	k := &worker{host: w.newHost(fmt.Sprint("worker", i)), w: w, hooked: i == 2}
	k.appended, k.stopped = w.await(k.name+" to append"), func() {}
	k.launch()
	w.locked(func() { w.workers, w.clients = append(w.workers, k), append(w.clients, k.host) })
}

// crash needs world.mu.
func (k *worker) crash(power bool) {
	if !k.process.dead {
		if k.process.kill(power); !power { // after a reboot, the file would prove nothing
			_ = k.identity.Close() // it may have none
		}
		storm{k.w, k.dice}.lasting(func() { go k.launch() }, "%v is down", k)
	}
}

func (k *worker) launch() {
	w, p := k.w, k.w.newProcess(k.host)
	var config driftproof.Config
	if w.setup.TakesOver {
		config.IdentityDir = filepath.Join(w.dir, k.name)
	}
	go func() {
		if c := w.cluster.connect(w.loaded, p, config); c != nil {
			w.locked(func() { k.identity = c.IdentityFile() })
			var jobs sync.WaitGroup
			jobs.Go(func() { k.takeByName(p, c) })
			jobs.Go(func() { k.workOnBlocks(p, c) })
			if k.hooked {
				k.workWithHooks(p, c)
			} else {
				began := w.ledger.now()
				err := c.Work(w.loaded, pool, func(l *driftproof.Lease) error {
					k.use(p, l, w.ledger.granted(l, began), pick(p.dice, 30, 1000))
					return nil
				})
				w.must(err, k.name+" working")
			}
			jobs.Wait()
			w.must(c.Shutdown(context.Background()), k.name+" shutting down")
		}
		k.stopped()
	}()
}

// watch looks at Held for as long as the lease lasts, and just before it would run out.
func watch(p *process, l *driftproof.Lease, look func()) {
	for l.Err() == nil {
		look()
		pause := 200 * time.Millisecond
		if left := l.Remaining(); left > 2*time.Millisecond {
			pause = min(pause, left-time.Millisecond)
		}
		p.rest(context.Background(), pause)
	}
	look()
}

// use appends under a lease, for a number of rounds or until it should be given back.
func (k *worker) use(p *process, l *driftproof.Lease, look func(), rounds int) {
	w := k.w
	go watch(p, l, look)
	for ok := true; ok && rounds > 0; rounds-- {
		if err := w.appendSome(p.dice, l); err != nil {
			return
		}
		if w.stormy.Err() != nil {
			k.appended()
		}
		ok = p.rest(l.Draining(), p.dice.upTo(2*w.setup.AppendGap)) && w.loaded.Err() == nil
	}
}

// appendSome makes one append, or several without waiting, and returns once it has all the answers.
func (w *world) appendSome(d dice, l *driftproof.Lease) error {
	if d.chance(0.6) {
		b := w.ledger.offer(d, l.Shard(), l.Token(), l.Next())
		first, err := l.AppendMessages(b.cursor(), w.ledger.messages(b)...)
		if w.ledger.answered(b, err); err == nil && first != b.first {
			w.failf("promise 2: %v was given number %d", b, first)
		}
		return err
	}
	var sent []*batch
	var refusal error
	for n := 2 + d.IntN(3); n > 0 && refusal == nil; n-- {
		b := w.ledger.offer(d, l.Shard(), l.Token(), l.Next())
		if refusal = l.Send(context.Background(), b.cursor(), b.events...); refusal != nil {
			w.ledger.answered(b, refusal)
		} else {
			sent = append(sent, b)
		}
		w.sleep(d.upTo(time.Microsecond, 3*time.Millisecond))
	}
	end, err := l.Flush(context.Background())
	for _, b := range sent {
		if b.end() <= end {
			w.ledger.answered(b, nil)
		} else if w.ledger.answered(b, err); err == nil {
			w.failf("promise 6: a flush succeeded, and ended at %d, before %v", end, b)
		}
	}
	return errors.Join(err, refusal)
}

func (k *worker) takeByName(p *process, c *driftproof.Client) {
	w := k.w
	for p.rest(w.loaded, p.dice.upTo(time.Second)) {
		ctx, cancel := clock.WithTimeout(w.loaded, p, 100*time.Millisecond+p.dice.outage())
		// A grant that an abandoned call asked for may go to a later one, so no call's start bounds it.
		leases, err := acquire(ctx, p.dice, c)
		w.expect(ctx, err, k.name+" acquiring", driftproof.ErrBusy, driftproof.ErrSessionEnded)
		cancel()
		var holding sync.WaitGroup
		for _, l := range leases {
			if l != nil {
				look := w.ledger.granted(l, record.At(epoch))
				holding.Go(func() {
					k.use(p, l, look, 1+p.dice.IntN(6))
					_ = l.Release(context.Background()) // it may have been lost
				})
			}
		}
		holding.Wait()
	}
}

func acquire(ctx context.Context, d dice, c *driftproof.Client) ([]*driftproof.Lease, error) {
	if d.chance(0.7) {
		l, err := pick(d, c.Acquire, c.TryAcquire)(ctx, pick(d, namedShards...))
		return []*driftproof.Lease{l}, err
	}
	s, err := c.Session(ctx)
	if err != nil {
		return nil, err
	}
	return pick(d, s.AcquireAll, s.TryAcquireAll)(ctx, namedShards[d.IntN(2):][:2]...)
}

// workWithHooks opens one session after another, and appends to all of its leases from one goroutine.
func (k *worker) workWithHooks(p *process, c *driftproof.Client) {
	w := k.w
	for w.loaded.Err() == nil {
		var leases, batches sync.Map // the batches by tag
		began := w.ledger.now()
		s, err := c.NewSession(w.loaded, driftproof.SessionConfig{Hooks: driftproof.Hooks{
			Granted: func(l *driftproof.Lease) {
				go watch(p, l, w.ledger.granted(l, began))
				leases.Store(l, true)
			},
			Recalled: (*driftproof.Lease).StartRelease,
			Appended: func(r driftproof.Result) {
				b, first := batches.LoadAndDelete(r.Tag)
				if !first || r.Seq != b.(*batch).first {
					w.failf("promise 6: %v was told of %+v twice, or with the wrong number", k, r)
					return
				}
				w.ledger.answered(b.(*batch), r.Err)
			},
		}})
		if !w.expect(w.loaded, err, k.name+" opening a session", driftproof.ErrSessionEnded) {
			continue
		}
		w.expect(w.loaded, s.Join(w.loaded, pool), k.name+" joining", driftproof.ErrSessionEnded)
		w.expect(w.loaded, s.Queue(pick(p.dice, namedShards...)), k.name+" queueing", driftproof.ErrSessionEnded)
		for tag := uint64(1); s.Err() == nil && p.rest(w.loaded, p.dice.upTo(2*w.setup.AppendGap)) && !p.dice.chance(0.02); {
			for key := range leases.Range {
				l := key.(*driftproof.Lease)
				if l.Err() != nil || l.Index() < 0 && p.dice.chance(0.2) {
					l.StartRelease()
					leases.Delete(l)
					continue
				}
				b := w.ledger.offer(p.dice, l.Shard(), l.Token(), l.Next())
				tag++
				batches.Store(tag, b)
				if err := l.TrySend(tag, b.cursor(), b.events...); err != nil {
					batches.Delete(tag)
					w.ledger.answered(b, err)
				}
			}
		}
		w.expect(w.loaded, s.Leave(w.loaded, pool), k.name+" leaving", driftproof.ErrSessionEnded)
		_ = s.Close(context.Background()) // the service may have ended it
		for waiting := true; waiting; p.rest(context.Background(), 50*time.Millisecond) {
			waiting = false
			for range batches.Range {
				waiting = true
			}
		}
	}
}
