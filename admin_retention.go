package driftproof

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/retention"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Forced returns an Admin whose Trim and PutRetention may delete what a consumer group, an inbox's pool or a worker's state still needs,
// and may end a rule's wait for a group. Its Seek may pass the end of an inbox's partition, or go back with a cursor "N+".
// From cluster version 8 on, they otherwise return ErrRefused.
func (a Admin) Forced() Admin {
	a.forced = true
	return a
}

// forcible sends a command with its field force. A cluster before version 8 refuses that field, and needs none.
func (a Admin) forcible(ctx context.Context, r *pb.Request, force *bool) (*pb.Response, error) {
	*force = a.forced
	reply, err := a.command(ctx, r)
	if *force = false; a.forced && errors.Is(err, ErrInvalid) {
		return a.command(ctx, r)
	}
	return reply, err
}

// Trim deletes a stream's events with numbers below before, and describes what is left. See Forced for events that are still needed.
// Numbers and tokens go on from where they were. A stream that has grown since a recovery or a restore needs TrimWithMark.
func (a Admin) Trim(ctx context.Context, shard string, before Seq) (ShardInfo, error) {
	return a.TrimWithMark(ctx, shard, before, "")
}

// TrimWithMark is Trim with the Event.Mark of the last event to delete. It returns ErrRefused if a recovery or a restore may have
// given that number to another event. The mark "any" leaves out that check, for a number that you have learnt since Client.Admin.
func (a Admin) TrimWithMark(ctx context.Context, shard string, before Seq, mark string) (ShardInfo, error) {
	if err := checkNames(shard); err != nil {
		return ShardInfo{}, err
	}
	trim := &pb.TrimRequest{Shard: shard, Before: uint64(before), Mark: mark}
	reply, err := a.forcible(ctx, &pb.Request{Body: &pb.Request_Trim{Trim: trim}}, &trim.Force)
	return shardInfoOf(reply.GetShard()), err
}

// UnreadBy describes each consumer group and each pool that would stop if a stream were trimmed below before. It needs cluster version 7.
func (a Admin) UnreadBy(ctx context.Context, shard string, before Seq) ([]string, error) {
	if err := checkNames(shard); err != nil {
		return nil, err
	}
	reply, err := a.client.call(ctx, &pb.Request{Body: &pb.Request_Describe{Describe: &pb.DescribeRequest{Shard: shard, UnreadBefore: uint64(before)}}}, 0)
	return reply.GetShard().GetUnreadBy(), err
}

// Retention limits each stream that it matches. An exact name wins, then the longest prefix.
type Retention struct {
	Name     string
	IsPrefix bool
	// MaxAge is counted in service time, so a jump of a wall clock deletes nothing. 0 means no limit.
	MaxAge time.Duration
	// MaxBytes of 0 means no limit.
	MaxBytes uint64
	// Ambiguous is set only in a list, on a rule for "scans*" that release 0.2.0 set as "scans". Until the rule is set again
	// under either name, a stream such as "scans-hr/7" loses only what its next rule would delete too. PutRetention refuses it.
	Ambiguous bool
	// MaxAge keeps an inbox's events until its pools have handled them, unless the rule is Strict. It also keeps all that came after the saved
	// positions of the consumer groups in WaitFor. MaxBytes waits for nobody, but only a Strict rule deletes a worker's latest snapshot.
	// Before cluster version 7 neither can be set, and no rule waits.
	Strict  bool
	WaitFor []string
}

// PutRetention sets a rule, or removes it if it has neither limit. A rule may come before its streams,
// so one that matches none is accepted, with a warning to Config.Logger. See Forced for a rule that would pass a reader.
func (a Admin) PutRetention(ctx context.Context, r Retention) error {
	rule, err := r.message()
	if err != nil {
		return err
	}
	if _, err := a.forcible(ctx, &pb.Request{Body: &pb.Request_PutRetention{PutRetention: rule}}, &rule.Force); err != nil {
		return err
	}
	ask := func(query *pb.Request) (*pb.Response, error) { return a.client.call(ctx, query, 0) }
	if warning, _ := retention.Warning(rule, ask); warning != "" { // the rule is set, even if this fails
		a.client.config.Logger.Warn("driftproof: " + warning)
	}
	return nil
}

// TryRetention describes each reader that a rule would pass at once, and each that the rule may pass later.
// For a removal, it judges the wider rule that would then apply. It needs cluster version 7.
func (a Admin) TryRetention(ctx context.Context, r Retention) (wouldPass, mayPass []string, _ error) {
	rule, err := r.message()
	if err != nil {
		return nil, nil, err
	}
	reply, err := a.client.call(ctx, &pb.Request{Body: &pb.Request_ListRetention{ListRetention: &pb.ListRetentionRequest{Trial: rule}}}, 0)
	return reply.GetRetention().GetWouldPass(), reply.GetRetention().GetMayPass(), err
}

func (r Retention) message() (*pb.RetentionRule, error) {
	if r.Name != "" || !r.IsPrefix {
		if err := checkNames(r.Name); err != nil {
			return nil, err
		}
	}
	if err := checkNames(r.WaitFor...); err != nil {
		return nil, err
	}
	if r.MaxAge < 0 {
		return nil, invalid(errors.New("a retention rule's age cannot be negative"))
	}
	if r.Ambiguous {
		return nil, invalid(fmt.Errorf("the rule for %q is ambiguous: choose its name, with or without the last *, and clear Ambiguous", r.Name))
	}
	return &pb.RetentionRule{Name: r.Name, IsPrefix: r.IsPrefix, MaxAgeMs: uint64(ceilMillis(r.MaxAge)), MaxBytes: r.MaxBytes, Strict: r.Strict, WaitFor: r.WaitFor}, nil
}

// Retention lists the rules.
func (a Admin) Retention(ctx context.Context) ([]Retention, error) {
	reply, err := a.client.call(ctx, &pb.Request{Body: &pb.Request_ListRetention{ListRetention: &pb.ListRetentionRequest{}}}, 0)
	var rules []Retention
	for _, r := range reply.GetRetention().GetRules() {
		rules = append(rules, Retention{Name: r.Name, IsPrefix: r.IsPrefix, MaxAge: r.MaxAge(), MaxBytes: r.MaxBytes, Ambiguous: r.Ambiguous, Strict: r.Strict, WaitFor: r.WaitFor})
	}
	return rules, err
}

const erasurePoll = 250 * time.Millisecond

// Erasure is the progress of an erasure, which removes trimmed events from every disk and from the archive.
type Erasure struct {
	// Index is the log index at which it was asked for. It covers every event trimmed before then.
	Index uint64
	// Done says that they are gone.
	Done bool
	// Waiting says what the cluster is waiting for, unless it is done.
	Waiting []string
	// NotReached describes what may be left of the clusters that this one was restored from. Deleting that is up to you.
	NotReached []string
}

// Erase removes all events trimmed so far from every disk and from the archive, and returns when they are gone.
// That takes every node, so it waits for one that is down until that returns or is removed. Appends go on meanwhile,
// and the erasure goes on if ctx ends. Backups are not touched, and neither is [Erasure.NotReached].
func (a Admin) Erase(ctx context.Context) error {
	e, err := a.BeginErasure(ctx)
	if err != nil {
		return err
	}
	return a.AwaitErasure(ctx, e.Index, nil)
}

// BeginErasure is Erase without the wait. If an erasure is under way, the new one begins when that has ended.
func (a Admin) BeginErasure(ctx context.Context) (Erasure, error) {
	reply, err := a.client.call(ctx, &pb.Request{Body: &pb.Request_Erase{Erase: &pb.EraseRequest{}}}, 0)
	return Erasure{Index: reply.GetErasure().GetIndex()}, err
}

// Erasure describes the latest erasure. Its Index is 0 if there never was one.
func (a Admin) Erasure(ctx context.Context) (Erasure, error) {
	e, err := a.getErasure(ctx)
	return Erasure{e.GetIndex(), e.GetIndex() != 0 && e.GetDone() == e.GetIndex(), e.GetWaiting(), e.GetNotReached()}, err
}

// AwaitErasure returns when the erasure of an index is done. It calls waiting, unless that is nil, with each answer until then.
func (a Admin) AwaitErasure(ctx context.Context, index uint64, waiting func([]string)) error {
	for {
		e, err := a.getErasure(ctx)
		switch {
		case err != nil || e.GetDone() >= index:
			return err
		case e.GetIndex() < index:
			return errors.New("driftproof: the cluster knows of no such erasure, as can happen after a vouch or a restore: erase again")
		case waiting != nil:
			waiting(e.GetWaiting())
		}
		if err := clock.Sleep(ctx, a.client.clock, erasurePoll); err != nil {
			return context.Cause(ctx)
		}
	}
}

func (a Admin) getErasure(ctx context.Context) (*pb.Erasure, error) {
	reply, err := a.client.call(ctx, &pb.Request{Body: &pb.Request_GetErasure{GetErasure: &pb.GetErasureRequest{}}}, 0)
	return reply.GetErasure(), err
}
