package dial

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// replacedAfter is how long most servers' addresses must answer as strangers before a running client
	// gives up. It covers several rounds, since a load balancer may have just one stranger behind it.
	replacedAfter = 5 * time.Second
	// warnEvery is how often the obstacle at one address is logged.
	warnEvery = time.Minute
)

// failures holds the latest error of each address that a search has tried.
type failures map[string]error

func (fs failures) count(way func(error) bool) (n int) {
	for _, err := range fs {
		if way(err) {
			n++
		}
	}
	return n
}

func isSilent(err error) bool { return errors.Is(err, ErrSilent) || errors.Is(err, errNoAnswer) }

func isCrowded(err error) bool { return errors.Is(err, ErrCrowded) }

// refusesKey holds only for the cluster's own doors once its id is known, since a door checks that first.
func refusesKey(err error) bool { return pb.CodeOf(err) == pb.Code_CODE_UNAUTHENTICATED }

// isForeign reports whether a door belongs to another cluster, or may do so. Such a door says nothing
// of the cluster's other addresses.
func isForeign(err error) bool {
	code := pb.CodeOf(err)
	return code == pb.Code_CODE_WRONG_CLUSTER || code == pb.Code_CODE_UNSUPPORTED_VERSION
}

// isObstacle reports whether a failure, unlike an outage, will last until somebody acts.
func isObstacle(err error) bool {
	_, unverified := errors.AsType[*tls.CertificateVerificationError](err)
	_, notTLS := errors.AsType[tls.RecordHeaderError](err)
	op, ok := errors.AsType[*net.OpError](err)
	alerted := ok && op.Op == "remote error" // by the door's side of TLS
	return unverified || notTLS || alerted || refusesKey(err) || isForeign(err) || errors.Is(err, errRevoked) ||
		errors.Is(err, errNarrow) || errors.Is(err, ErrCleartextKey) || errors.Is(err, wire.ErrVersion) || errors.Is(err, wire.ErrGarbled)
}

// most reports whether more than half of the addresses have failed in one way.
func (fs failures) most(addrs []string, way func(error) bool) bool {
	return 2*count(addrs, func(addr string) bool { return way(fs[addr]) }) > len(addrs)
}

// strangers are the addresses whose latest answers have all been another cluster's.
type strangers map[string]stranger

// stranger says when the first of those answers came, and how long after that the last attempt began. Time
// alone proves nothing: an address may have fallen silent since, or this process may have been paused.
type stranger struct {
	since  clock.Instant
	lasted time.Duration
}

func (s strangers) note(a attempt, now clock.Instant) {
	switch known, ok := s[a.addr]; {
	case !isForeign(a.err):
		delete(s, a.addr)
	case !ok || now < known.since:
		s[a.addr] = stranger{since: now}
	default:
		s[a.addr] = stranger{known.since, max(known.lasted, a.began.Sub(known.since))}
	}
}

// haveTaken reports whether more than half of the addresses have answered as strangers for replacedAfter.
func (s strangers) haveTaken(addrs []string) bool {
	return 2*count(addrs, func(addr string) bool { return s[addr].lasted >= replacedAfter }) > len(addrs)
}

// refusal returns the first answer of one kind, or nil.
func (fs failures) refusal(kind func(error) bool) error {
	for _, addr := range slices.Sorted(maps.Keys(fs)) {
		if kind(fs[addr]) {
			return fmt.Errorf("the door at %s refused this client: %w", addr, fs[addr])
		}
	}
	return nil
}

func (fs failures) String() string {
	var each []string
	for _, addr := range slices.Sorted(maps.Keys(fs)) {
		err := fs[addr]
		if op, ok := errors.AsType[*net.OpError](err); ok && op.Op == "dial" {
			err = op.Err // the rest repeats the address
		}
		each = append(each, fmt.Sprintf("%s: %v", addr, err))
	}
	return strings.Join(each, "; ")
}

// summary is the error of a client that has tried every address once.
func (fs failures) summary() error {
	for _, kind := range []func(error) bool{refusesKey, isForeign} {
		if refusal := fs.refusal(kind); refusal != nil {
			return refusal
		}
	}
	starting, advice := true, "start one with `driftproof dev`, or set DRIFTPROOF_ADDR to its address"
	for _, addr := range slices.Sorted(maps.Keys(fs)) {
		err := fs[addr]
		if errors.Is(err, ErrCleartextKey) {
			return pb.Errorf(pb.Code_CODE_INVALID, "%s: %v", addr, err)
		}
		if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Reason == x509.Expired {
			advice = "correct any wrong clock, and if this machine's is right, give the nodes new certificates with `driftproof cert renew`"
		}
		starting = starting && (errors.Is(err, syscall.ECONNREFUSED) || pb.CodeOf(err) == pb.Code_CODE_UNAVAILABLE && !pb.IsDoorFull(err))
	}
	err := pb.Errorf(pb.Code_CODE_UNAVAILABLE, "cannot reach a Driftproof cluster (%v); %s", fs, advice)
	if starting {
		return NotUpError{err}
	}
	return err
}

// NotUpError means that no address listens, or is ready for clients, as while a cluster starts.
type NotUpError struct{ error }

func (e NotUpError) Unwrap() error { return e.error }

// noteAttempt keeps track of the obstacles that a running client meets, and logs them.
func (f *Finder) noteAttempt(addr string, err error) {
	now := f.config.Clock.Now()
	f.mu.Lock()
	maps.DeleteFunc(f.warnedAt, func(addr string, at clock.Instant) bool {
		stale := now.Sub(at) >= warnEvery
		if stale {
			delete(f.obstacles, addr)
		}
		return stale
	})
	_, warned := f.warnedAt[addr]
	warn := isObstacle(err) && !warned
	if delete(f.obstacles, addr); isObstacle(err) {
		f.obstacles[addr] = err
	}
	if warn {
		f.warnedAt[addr] = now
	}
	f.mu.Unlock()
	if warn {
		f.config.Logger.Warn("driftproof: cannot use a door, and will keep trying", "door", addr, "error", err)
	}
}

// Obstacles says which doors have lately failed in a way that waiting will not cure, or returns "".
func (f *Finder) Obstacles() string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.obstacles.String()
}

// judge takes the end of a running client's dial, and returns the cluster's refusal if no other can succeed. The lock is held.
func (f *Finder) judge(a attempt, now clock.Instant) error {
	if a.err == nil {
		clear(f.failed)
		clear(f.foreign)
		return nil
	}
	maps.DeleteFunc(f.failed, func(addr string, _ error) bool { return now.Sub(f.plan.history[addr].ejectedTo) > longestEjection })
	f.failed[a.addr] = a.err
	f.foreign.note(a, now)
	servers := f.plan.serversOrGiven()
	if slices.ContainsFunc(servers, func(addr string) bool { return f.failed[addr] == nil }) {
		return nil
	}
	if badKey := f.failed.refusal(refusesKey); badKey != nil || !f.foreign.haveTaken(servers) {
		return badKey
	}
	return f.failed.refusal(isForeign)
}
