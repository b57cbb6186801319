package driftproof

import (
	"errors"
	"fmt"

	"github.com/driftproof/driftproof/internal/client/holder"
	"github.com/driftproof/driftproof/internal/pb"
)

// Every error about an append matches exactly one of these two, under errors.Is.
var (
	// ErrNotStored means that no event of the append is in the stream, and none ever will be.
	ErrNotStored = errors.New("not stored")
	// ErrOutcomeUnknown means that the caller stopped waiting, or the client stopped, before the
	// service answered, or that the answer has gone with an accepted loss. The append may be stored: do not
	// make it again. The next holder's cursor tells.
	ErrOutcomeUnknown = errors.New("outcome unknown")
)

// Lease.TrySend returns these where Lease.Send would wait. Both match ErrNotStored: no number was
// bound, so offer the same events again after Hooks.Writable. Other leases may take appends
// meanwhile, since each storage set has a window of its own.
var (
	ErrWindowFull = fmt.Errorf("%w: %w", ErrNotStored, holder.ErrWindowFull)
	ErrSuspended  = fmt.Errorf("%w: %w", ErrNotStored, holder.ErrSuspended)
)

// Causes, to be matched with errors.Is.
var (
	// ErrLost means that the service has ended the lease: it was revoked, or its session ended. The client also gives up
	// a lease whose confirmed appends are gone from the service.
	ErrLost = holder.ErrLost
	// ErrReleased means that the holder has begun to release the lease.
	ErrReleased = holder.ErrReleased
	// ErrRecalled is the cause of Lease.Draining when the pool wants the shard back.
	ErrRecalled = errors.New("the pool has recalled the shard")
	// ErrSessionEnded means that the service has ended the session, as it does when renewals stop, and in a recovery.
	ErrSessionEnded = errors.New("the session has ended")
	// ErrConflict means that an append's numbers hold other bytes. The client gives up the lease. From a Producer, it means that its numbers
	// do not fit those that the inbox has under its id.
	ErrConflict = holder.ErrConflict
	// ErrBusy means that TryAcquire found the shard held.
	ErrBusy = holder.ErrBusy
	// ErrClosed means that the client or the session was closed.
	ErrClosed = holder.ErrClosed
	// ErrInvalid means that an argument is malformed or past a limit.
	ErrInvalid = errors.New("invalid argument")
	// ErrNotFound means that there is no such pool, key or member.
	ErrNotFound = errors.New("not found")
	// ErrExists means that the name or id is taken.
	ErrExists = errors.New("already exists")
	// ErrRefused means that a change of members is unsafe or impossible as the cluster stands.
	ErrRefused = errors.New("refused")
	// ErrUnavailable means that no door answered Dial, or the cluster could not answer in time.
	ErrUnavailable = errors.New("the cluster is unavailable")
	// ErrUnauthenticated means that the key is missing, wrong or revoked.
	ErrUnauthenticated = errors.New("the key was not accepted")
	// ErrDenied means that the key's role or prefix does not allow the call.
	ErrDenied = errors.New("the key does not allow this")
	// ErrWrongCluster means that the door belongs to another cluster, such as a restored one, or that a mark or a position
	// comes from a part of the log that a recovery has lost.
	ErrWrongCluster = errors.New("wrong cluster")
	// ErrVersion means that the door speaks a protocol version that this client does not.
	ErrVersion = errors.New("unsupported protocol version")
)

// AppendError says what became of an append that was not confirmed. It matches its cause, and
// either ErrNotStored or ErrOutcomeUnknown.
type AppendError struct {
	Shard string
	Token Token
	// Seq is the first number that is not confirmed: every earlier append under the lease is stored.
	// It is 0 if the append was refused before it was given a number.
	Seq Seq
	// Unknown says that the append may have been stored.
	Unknown bool
	Err     error
}

func (e *AppendError) Error() string {
	return fmt.Sprintf("append to %q under token %d: %v: %v", e.Shard, e.Token, e.outcome(), e.Err)
}

// Unwrap returns the outcome and the cause.
func (e *AppendError) Unwrap() []error { return []error{e.outcome(), e.Err} }

func (e *AppendError) outcome() error {
	if e.Unknown {
		return ErrOutcomeUnknown
	}
	return ErrNotStored
}

// TrimmedError means that the events asked for were deleted.
type TrimmedError struct {
	// First is the first number that the stream still holds, or the one after a gap that AcceptLoss has left.
	First   Seq
	message string
}

func (e *TrimmedError) Error() string { return e.message }

// LostEventsError means that a reader has had events which a recovery may have lost. It matches ErrWrongCluster,
// which comes by itself if the cluster cannot tell which events those are.
type LostEventsError struct {
	// First is where to read again, with the mark "any", after discarding the events from there on.
	First   Seq
	message string
}

func (e *LostEventsError) Error() string { return e.message }

// Unwrap returns ErrWrongCluster.
func (e *LostEventsError) Unwrap() error { return ErrWrongCluster }

// refusal is a full explanation that matches one of the causes.
type refusal struct {
	cause   error
	message string
}

func (e *refusal) Error() string { return e.message }
func (e *refusal) Unwrap() error { return e.cause }

func invalid(err error) error { return &refusal{ErrInvalid, err.Error()} }

var causeOfCode = map[pb.Code]error{
	pb.Code_CODE_INVALID:             ErrInvalid,
	pb.Code_CODE_NOT_FOUND:           ErrNotFound,
	pb.Code_CODE_ALREADY_EXISTS:      ErrExists,
	pb.Code_CODE_FORGOTTEN:           ErrForgotten,
	pb.Code_CODE_REFUSED:             ErrRefused,
	pb.Code_CODE_SESSION_ENDED:       ErrSessionEnded,
	pb.Code_CODE_UNAVAILABLE:         ErrUnavailable,
	pb.Code_CODE_UNAUTHENTICATED:     ErrUnauthenticated,
	pb.Code_CODE_DENIED:              ErrDenied,
	pb.Code_CODE_WRONG_CLUSTER:       ErrWrongCluster,
	pb.Code_CODE_UNSUPPORTED_VERSION: ErrVersion,
}

// public turns an error of the service into one of this package, and leaves others as they are.
func public(err error) error {
	e, ok := errors.AsType[*pb.Error](err)
	switch {
	case !ok:
		return err
	case e.Code == pb.Code_CODE_TRIMMED:
		return &TrimmedError{First: Seq(e.First), message: err.Error()}
	case e.Code == pb.Code_CODE_WRONG_CLUSTER && e.First != 0:
		return &LostEventsError{First: Seq(e.First), message: err.Error()}
	}
	return &refusal{errors.Join(causeOfCode[e.Code], err), err.Error()}
}
