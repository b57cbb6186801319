package driftproof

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
	// Refused says that a shard given to Queue will not be granted.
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
