package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

type statusCmd struct {
	Wait bool `help:"Keep asking, for up to --timeout, until the cluster is healthy."`
	format
}

func (statusCmd) Help() string {
	return `The cluster is healthy, degraded or down. The exit code is 0 only if every shard can take appends, as in a degraded cluster; with --wait, only if it is healthy. Lag is in log entries. With no leader the totals are the last that a server knew, and in JSON they are null if none can say.

Examples:

    driftproof status --json
    driftproof status --wait --timeout 1m`
}

const (
	statusEvery = 50 * time.Millisecond
	// A cluster is not called down for an election, which takes less than this.
	electionTimeout = 500 * time.Millisecond
)

func (c statusCmd) Run(a *app) error {
	a.reportsOutage = true
	status, err := a.status(c.Wait)
	if unreachable(err) && c.JSON { // a monitor gets its object either way
		_ = a.out.json(viewStatus(driftproof.Status{Health: driftproof.Down, Reasons: []string{err.Error()}, Totals: driftproof.TotalsUnknown}))
	}
	switch {
	case err != nil:
		return err
	case c.JSON:
		err = a.out.json(viewStatus(status))
	default:
		err = printStatus(a.out, status)
	}
	if err == nil && status.Health != driftproof.Healthy && (c.Wait || status.Health != driftproof.Degraded) {
		return &exitError{code: exitFailure}
	}
	return err
}

// status asks until no election can explain the answer, or with wait until the cluster is healthy or
// the timeout has passed.
func (a *app) status(wait bool) (driftproof.Status, error) {
	limit := a.connection.Timeout
	if !wait {
		limit = min(limit, electionTimeout)
	}
	return a.statusWhile(limit, func(status driftproof.Status, err error) bool {
		return err == nil && status.Health == driftproof.Down ||
			wait && (unreachable(err) || err == nil && status.Health != driftproof.Healthy)
	})
}

// statusWhile asks again while a better answer is to be hoped for, until the limit has passed.
func (a *app) statusWhile(limit time.Duration, hopeful func(driftproof.Status, error) bool) (status driftproof.Status, err error) {
	waiting, cancel := clock.WithTimeout(a.ctx, a.clock, limit)
	defer cancel()
	for {
		err = a.call(func(ctx context.Context, client *driftproof.Client) (err error) {
			status, err = client.Admin().Status(ctx)
			return err
		})
		if !hopeful(status, err) || clock.Sleep(waiting, a.clock, statusEvery) != nil {
			return status, err
		}
	}
}

func unreachable(err error) bool {
	return errors.Is(err, driftproof.ErrUnavailable) || errors.Is(err, errTimeout)
}

func printStatus(out *output, s driftproof.Status) error {
	out.printf("Cluster %s is %s.\n", s.Cluster, s.Health)
	for _, reason := range s.Reasons {
		out.printf("  - %s\n", reason)
	}
	if len(s.Slow) > 0 {
		out.printf("Much slower than their peers: %s\n", strings.Join(s.Slow, ", "))
	}
	if s.FailingShards > 0 {
		out.printf("Handlers keep failing for %s, at each worker that was tried: see `driftproof pool describe` and the workers' logs.\n", counted(s.FailingShards, "shard"))
	}
	for _, note := range s.Retention {
		out.printf("%s.\n", note)
	}
	totals := fmt.Sprintf("Sessions: %d. Shards: %d. Events: %d.", s.Sessions, s.Shards, s.Events)
	switch s.Totals {
	case driftproof.TotalsUnknown:
		totals = "Sessions, shards and events are unknown, since no server that answers has loaded its data."
	case driftproof.TotalsLastKnown:
		totals = "Last known: " + totals
	}
	out.printf("Term %d. %s\n", s.Term, totals)
	if len(s.Gateways) > 0 {
		out.printf("Gateways: %s\n", strings.Join(s.Gateways, ", "))
	}
	printZones(out, s)
	printPrograms(out, s)
	out.printf("\n")
	if err := list(out, format{}, memberHeader, s.Members, viewMember); err != nil || len(s.Sets) < 2 {
		return err // set 0 alone is the servers, which have just been listed
	}
	out.printf("\n")
	return printSets(out, format{}, s.Sets)
}

type statusView struct {
	Cluster        string            `json:"cluster"`
	Health         driftproof.Health `json:"health"`
	Reasons        []string          `json:"reasons"`
	Slow           []string          `json:"slow"`
	FailingShards  uint64            `json:"failing_shards"`
	Retention      []string          `json:"retention,omitempty"`
	Leader         uint64            `json:"leader"`
	Term           uint64            `json:"term"`
	Members        []memberView      `json:"members"`
	Gateways       []string          `json:"gateways"`
	Sessions       *uint64           `json:"sessions"`
	Shards         *uint64           `json:"shards"`
	Events         *uint64           `json:"events"`
	ServiceTimeMs  *int64            `json:"service_time_ms"`
	Totals         driftproof.Totals `json:"totals"`
	Sets           []setView         `json:"sets"`
	ClusterVersion int               `json:"cluster_version"`
	Programs       []programView     `json:"programs"`
	DoorZones      map[string]string `json:"door_zones,omitempty"`
	PreferredZones []string          `json:"preferred_zones,omitempty"`
}

// viewStatus gives lists that are empty, not null.
func viewStatus(s driftproof.Status) statusView {
	v := statusView{
		Cluster: s.Cluster, Health: s.Health, Reasons: append([]string{}, s.Reasons...), Leader: s.Leader, Term: s.Term,
		Members: []memberView{}, Gateways: append([]string{}, s.Gateways...), Totals: s.Totals, Sets: []setView{},
		Slow: append([]string{}, s.Slow...), FailingShards: s.FailingShards, ClusterVersion: s.ClusterVersion, Programs: []programView{},
		DoorZones: s.DoorZones, PreferredZones: s.PreferredZones, Retention: s.Retention,
	}
	if s.Totals != driftproof.TotalsUnknown {
		v.Sessions, v.Shards, v.Events, v.ServiceTimeMs = &s.Sessions, &s.Shards, &s.Events, new(s.ServiceTime.Milliseconds())
	}
	for _, p := range s.Programs {
		v.Programs = append(v.Programs, programView(p))
	}
	for _, set := range s.Sets {
		v.Sets = append(v.Sets, viewSet(set))
	}
	for _, m := range s.Members {
		v.Members = append(v.Members, viewMember(m))
	}
	return v
}

const memberHeader = "ID ROLE DOOR PEER LAG DISK_FREE PROBLEM"

type memberView struct {
	ID            uint64 `json:"id"`
	Role          string `json:"role"`
	DoorAddr      string `json:"door_addr"`
	PeerAddr      string `json:"peer_addr"`
	Learner       bool   `json:"learner"`
	Term          uint64 `json:"term"`
	LastIndex     uint64 `json:"last_index"`
	AppliedIndex  uint64 `json:"applied_index"`
	Lag           uint64 `json:"lag"`
	Problem       string `json:"problem,omitempty"`
	DiskFreeBytes uint64 `json:"disk_free_bytes"`
	SealedBytes   uint64 `json:"sealed_bytes"`
	SealedEvents  uint64 `json:"sealed_events"`
	Version       string `json:"version"`
	Zone          string `json:"zone,omitempty"`
}

func viewMember(m driftproof.MemberStatus) memberView {
	return memberView{
		ID: m.ID, Role: m.Role, DoorAddr: m.DoorAddr, PeerAddr: m.PeerAddr, Learner: m.Learner, Term: m.Term, LastIndex: m.LastIndex,
		AppliedIndex: m.AppliedIndex, Lag: m.Lag, Problem: m.Problem,
		DiskFreeBytes: m.DiskFreeBytes, SealedBytes: m.SealedBytes, SealedEvents: m.SealedEvents, Version: m.Version, Zone: m.Zone,
	}
}

func (m memberView) cells() []any {
	var lag any = m.Lag
	if m.Role == "unreachable" {
		lag = "-"
	}
	return []any{m.ID, m.Role, m.DoorAddr, m.PeerAddr, lag, orDash(byteSize(m.DiskFreeBytes)), orDash(m.Problem)}
}
