package driftproof

import (
	"github.com/driftproof/driftproof/internal/client/holder"
)

// Hooks are told what happens in a session, so that its leases need no goroutine each. Any may be nil.
//
// The hooks of one Client run one at a time, in order, and never inside a call that the
// application makes. They hold up the connection, so they must not block. They may call TrySend,
// StartRelease, Queue, and the methods that only report.
type Hooks struct {
	// Granted is called once for each lease, before any other hook about it.
	Granted func(*Lease)
	// Recalled says that the pool wants the shard back. Finish up and call StartRelease, which
	// flushes first. If the hook is nil, watch Draining.
	Recalled func(*Lease)
	// Released says that the service has confirmed a release.
	Released func(*Lease)
	// Lost says that the service has ended the lease; its Err says why. The results of the
	// appends that were still unanswered follow.
	Lost func(*Lease)
	// Refused says that a shard given to Queue will not be granted. It gets a pool's name if that has been retired: then call Leave.
	Refused func(shard string, err error)
	// Appended is called once for each append that was given a number, in the order of its lease.
	Appended func(Result)
	// Writable says that TrySend is worth trying again, after ErrWindowFull or ErrSuspended.
	Writable func()
	// Suspended says that no renewal was confirmed in time, so no lease of the session is held.
	// Resumed says that they are held again, with the same tokens.
	Suspended, Resumed func()
	// Ended is called after Lost or Released for every lease. The error is Session.Err.
	Ended func(error)
}

// Result is the final outcome of an append.
type Result struct {
	Lease *Lease
	// Tag is what was given to TrySend, or else 0.
	Tag uint64
	// Seq is the number that the first of the Count events has, if they were stored.
	Seq   Seq
	Count int
	// Err is nil if the events were stored, or else an *AppendError.
	Err error
}

// host is the client as its driver sees it. It implements driver.Owner: it wakes those who wait, and queues hooks.
type host struct{ *Client }

func (h host) Stopping() {
	h.beginClosing()
	h.side.Close()
}

func (h host) NewLease(s *holder.Session) *holder.Lease {
	l := &Lease{session: s.Owner.(*Session)}
	l.core.Owner = l
	return &l.core
}

func (h host) Waiter(l *holder.Lease) any {
	switch w := l.Owner.(*Lease).waits; {
	case w != nil && len(w.flushes) > 0:
		return w.flushes[0]
	case w != nil && len(w.blocked) > 0:
		return w.blocked[0]
	}
	return nil
}

func (h host) Answered(a holder.Answer) {
	l := a.Lease.Owner.(*Lease)
	err := l.answered(a)
	if l.session.hooks.Appended != nil {
		h.hooks.queue = append(h.hooks.queue, hookCall{result: Result{Lease: l, Tag: a.Tag, Seq: Seq(a.Seq), Count: int(a.Count), Err: err}})
	}
}

func (h host) Happened(e holder.Event) {
	s := e.Session.Owner.(*Session)
	switch e.Kind {
	case holder.Opened:
		h.identity.Note(e.Session.ID(), 0)
		close(s.opened)
	case holder.Renewing:
		h.identity.Note(e.Session.ID(), e.Session.LastRenewal())
	case holder.Postponed:
		h.hooks.add(func() { h.config.Logger.Warn("driftproof: waiting for a session", "reason", e.Err) })
	case holder.Suspended:
		s.leasesChanged()
		h.hooks.add(s.hooks.Suspended)
	case holder.Resumed:
		s.leasesChanged()
		h.hooks.add(s.hooks.Resumed)
	case holder.Writable:
		s.writable.Fire()
		h.hooks.add(s.hooks.Writable)
	case holder.Ended:
		h.identity.Forget(e.Session.ID())
		h.hooks.add(func() {
			if s.hooks.Ended != nil {
				s.hooks.Ended(public(e.Err))
			}
			close(s.done)
		})
	case holder.Granted:
		l := e.Lease.Owner.(*Lease)
		if e.Want != nil && e.Want.Owner != nil {
			e.Want.Owner.(wanted).answer(l, nil)
		}
		if h.hooks.addFor(l, s.hooks.Granted); e.Want == nil {
			h.hooks.addFor(l, s.dealt)
		}
	case holder.Refused:
		if w, waited := e.Want.Owner.(wanted); waited {
			w.answer(nil, e.Err)
		} else if refused := s.hooks.Refused; refused != nil {
			h.hooks.add(func() { refused(e.Want.Shard, public(e.Err)) })
		}
	default:
		h.leaseEvent(e.Kind, e.Lease.Owner.(*Lease))
	}
}

func (h host) leaseEvent(kind holder.Kind, l *Lease) {
	hooks := &l.session.hooks
	if kind == holder.Recalled {
		l.drain(ErrRecalled)
		h.hooks.addFor(l, hooks.Recalled)
		return
	}
	l.phaseChanged()
	switch kind {
	case holder.Released:
		h.hooks.addFor(l, hooks.Released)
	case holder.Lost:
		h.hooks.addFor(l, hooks.Lost)
	}
}

// hookCall is one of three things, so that neither a grant nor an append costs a closure.
type hookCall struct {
	plain    func()
	forLease func(*Lease)
	result   Result
}

// hookQueue holds the hooks that are due. The goroutine that reads runs them before it reads on,
// so a slow hook pushes back on the connection.
type hookQueue struct {
	queue, spare []hookCall
	running      bool
}

func (q *hookQueue) add(hook func()) {
	if hook != nil {
		q.queue = append(q.queue, hookCall{plain: hook})
	}
}

func (q *hookQueue) addFor(l *Lease, hook func(*Lease)) {
	if hook != nil {
		q.queue = append(q.queue, hookCall{forLease: hook, result: Result{Lease: l}})
	}
}

func (h host) ClaimHooks() bool {
	q := &h.hooks
	if q.running || len(q.queue) == 0 {
		return false
	}
	q.running = true
	return true
}

func (h host) RunHooks() {
	q, mu := &h.hooks, &h.driver.Mu
	mu.Lock()
	for len(q.queue) > 0 {
		due := q.queue
		q.queue, q.spare = q.spare, nil
		mu.Unlock()
		for i := range due {
			switch call := &due[i]; {
			case call.plain != nil:
				call.plain()
			case call.forLease != nil:
				call.forLease(call.result.Lease)
			default:
				call.result.Lease.session.hooks.Appended(call.result)
			}
		}
		clear(due)
		mu.Lock()
		q.spare = due[:0]
	}
	q.running = false
	mu.Unlock()
}
