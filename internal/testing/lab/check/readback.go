package check

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/testing/lab/fleet"
	"github.com/driftproof/driftproof/internal/testing/lab/record"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
	"github.com/driftproof/driftproof/internal/testing/lab/source"
)

const (
	// serverPatience is how long a server may answer nothing. One that was just wiped has to catch up.
	serverPatience = time.Minute
	// quietGap is how long the count of events must stand still. Appends may outlive the fleet.
	quietGap = 200 * time.Millisecond
	// mostAttempts is how often servers are read if the count then moves after all.
	mostAttempts = 5

	// Streams are also read one by one, which takes another path through a storage node than the feed.
	sampledStreams, sampledEvents = 300, 500
	// Each takes four round trips at a far server.
	sampledAtOnce = 16
)

var errSilent = fmt.Errorf("no answer for %v", serverPatience)

// readBack is what the servers hold. Making it takes no records.
type readBack struct {
	Doors      []string // of the servers that were asked
	Server     string   // the one that Streams, Events and Labels are from
	Slice      Slice
	Labels     uint64
	Streams    streams
	Events     int64          // in them
	Trimmed    int64          // of those
	Grants     int64          // that the pool has made
	Probes     []record.Probe // a read of each of the probes' shards from each server
	Violations []string

	moved bool // events were still being stored, as a backlog in the doors drained
}

func (b *readBack) stream(shard uint32) stream { return b.Streams.stream(shard) }

// ReadBack does the part of Run that needs the servers, and writes the outcome for Input.ReadBacks.
// It uses the input's Scenario, Servers, TLS, Key, Cluster and Trail.
func ReadBack(ctx context.Context, in Input, w io.Writer) error {
	back, err := readServers(ctx, in)
	if err != nil {
		return err
	}
	return back.write(w)
}

func (b *readBack) write(w io.Writer) error {
	z, err := zstd.NewWriter(w, zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(z).Encode(b), z.Close())
}

// readAll joins the input's files, and reads the servers that they leave out.
func readAll(ctx context.Context, in Input) (*readBack, error) {
	var parts []*readBack
	for _, path := range in.ReadBacks {
		part, err := loadReadBack(path)
		if err != nil {
			return nil, err
		}
		parts = append(parts, part)
		in.Servers = slices.DeleteFunc(slices.Clone(in.Servers), func(door string) bool { return slices.Contains(part.Doors, door) })
	}
	if slices.ContainsFunc(parts, func(b *readBack) bool { return b.Slice.Of > 0 }) {
		return joinSlices(parts)
	}
	if len(parts) == 0 || len(in.Servers) > 0 {
		part, err := readServers(ctx, in)
		if err != nil {
			return nil, err
		}
		parts = append(parts, part)
	}
	var v violations
	all := parts[0]
	for _, part := range parts[1:] {
		all.summary().compare(part.summary(), &v)
		all.Grants, all.Trimmed = max(all.Grants, part.Grants), all.Trimmed+part.Trimmed
		all.Probes, all.Violations = append(all.Probes, part.Probes...), append(all.Violations, part.Violations...)
	}
	all.Violations = append(all.Violations, v.list()...)
	return all, nil
}

func (b *readBack) summary() summary { return summary{b.Server, b.Streams, b.Events, b.Labels} }

func loadReadBack(path string) (*readBack, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	z, err := zstd.NewReader(f)
	if err != nil {
		return nil, err
	}
	defer z.Close()
	back := new(readBack)
	if err := gob.NewDecoder(z).Decode(back); err != nil {
		return nil, fmt.Errorf("%s is not a read-back of this version of driftlab: %w", path, err)
	}
	return back, nil
}

// readServers reads everything from each server. One that cannot be read fails the run: it is
// running, and the faults are over.
func readServers(ctx context.Context, in Input) (*readBack, error) {
	// Late appends excuse only servers and cursors that differ. A wrong event counts, even if the next attempt gets it right.
	wrong, trimmed := new(violations), int64(0)
	if in.Trail != nil {
		wrong, trimmed = &in.Trail.violations, in.Trail.events()
	} else if in.Scenario.CheckAge() > 0 {
		return nil, fmt.Errorf("the run trimmed its events, so only their own hosts can read back the servers %q: merge the records that those leave", in.Servers)
	}
	for attempt := 1; ; attempt++ {
		back, err := readOnce(ctx, in, wrong)
		if err != nil {
			return nil, err
		}
		if !back.moved || attempt == mostAttempts {
			back.Trimmed, back.Violations = trimmed, append(wrong.list(), back.Violations...)
			return back, nil
		}
	}
}

func readOnce(ctx context.Context, in Input, wrong *violations) (*readBack, error) {
	if len(in.Servers) == 0 {
		return nil, errors.New("no server is running, so nothing can be read back")
	}
	var (
		v         violations
		mu        sync.Mutex
		probes    []record.Probe
		grants    int64
		moved     bool
		summaries []summary
		running   sync.WaitGroup
	)
	src := source.New(in.Scenario)
	var begun map[string]*server
	if in.Trail != nil {
		begun = in.Trail.servers
	}
	for _, addr := range in.Servers {
		running.Go(func() {
			s := begun[addr]
			if s == nil {
				s = newServer(in, addr, src, wrong)
			}
			if err := s.read(ctx, &v); err != nil {
				s.noteFailure(err, &v)
				return
			}
			mu.Lock()
			defer mu.Unlock()
			summaries = append(summaries, s.sum)
			probes = append(probes, s.probes...)
			grants, moved = max(grants, s.grants), moved || s.moved
		})
	}
	running.Wait()
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	if len(summaries) == 0 {
		return nil, &unreadError{append(wrong.list(), v.list()...)}
	}
	back := agree(summaries, &v)
	back.Slice = in.Slice
	back.Doors, back.Probes, back.Grants, back.moved = in.Servers, probes, grants, moved
	return back, nil
}

// noteFailure tells a server that gave no events from one that says it will never give them.
func (s *server) noteFailure(err error, v *violations) {
	_, trimmed := errors.AsType[*driftproof.TrimmedError](err)
	if errors.Is(err, errSilent) || errors.Is(err, driftproof.ErrUnavailable) || trimmed && s.cameLate.Load() {
		v.notChecked("promises 1 and 7: %s could not be read back: %v", s.server, err)
	} else {
		v.add("promises 1 and 7: %s could not be read back: %v", s.server, err)
	}
}

// agree checks that the servers hold the same, and returns that.
func agree(summaries []summary, v *violations) *readBack {
	for _, other := range summaries[1:] {
		summaries[0].compare(other, v)
	}
	first := summaries[0]
	return &readBack{Server: first.server, Streams: first.streams, Events: first.events, Labels: first.labels, Violations: v.list()}
}

// server is the reading of one server.
type server struct {
	*copyOf
	in       Input
	addr     string
	watchdog *time.Timer // is put off by each answer
	mayLack  []uint64    // by shard: the events below this number may have been trimmed. Nil: none
	cameLate atomic.Bool // the age rule may rightly have deleted events before a share reached them

	// Each share holds reading, shared, while it takes in a page. Whoever looks at all streams holds it alone.
	reading   sync.RWMutex
	positions [][]byte // by share
	// reached has, for each share, about when its next event was stored.
	reached []time.Time

	sum    summary
	probes []record.Probe
	grants int64
	moved  bool
}

func newServer(in Input, addr string, src *source.Source, v *violations) *server {
	shares := max(1, min(runtime.GOMAXPROCS(0)/len(in.Servers), 12))
	if in.Scenario.History.TrimAfter.Duration > 0 {
		shares = max(shares, trailShares)
	} else if in.Scenario.Expires() { // each share unpacks every block
		shares = min(shares, trailShares)
	}
	if in.Slice.Of > 0 {
		shares = sliceShares
	}
	return &server{
		in: in, copyOf: newCopy("the server at "+addr, src, v, shares), addr: addr,
		positions: make([][]byte, shares), reached: slices.Repeat([]time.Time{time.Now()}, shares),
	}
}

func (s *server) progress() { s.watchdog.Reset(serverPatience) }

func (s *server) dial(ctx context.Context) (*driftproof.Client, error) {
	for {
		c, err := driftproof.Dial(ctx, driftproof.Config{Addrs: []string{s.addr}, NoDiscovery: true, LocalReads: true, TLS: s.in.TLS, Key: s.in.Key, Cluster: s.in.Cluster, IgnoreEnv: true})
		if !errors.Is(err, driftproof.ErrUnavailable) || ctx.Err() != nil {
			return c, err
		}
		time.Sleep(quietGap)
	}
}

func (s *server) read(ctx context.Context, v *violations) (err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	s.watchdog = time.AfterFunc(serverPatience, func() { cancel(errSilent) })
	defer s.watchdog.Stop()
	defer func() {
		if errors.Is(err, context.Canceled) && !errors.Is(err, context.Cause(ctx)) {
			err = cmp.Or(context.Cause(ctx), err)
		}
	}()
	c, err := s.dial(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	pool, err := c.Admin().Pool(ctx, source.Pool)
	if err != nil {
		return err
	}
	s.grants = int64(pool.Grants)
	events, err := awaitQuiet(ctx, c)
	if err != nil {
		return err
	}
	group, feedCtx := errgroup.WithContext(ctx)
	for i := range s.shares {
		group.Go(func() error { return s.feed(feedCtx, i, func(*driftproof.FeedPage) { s.progress() }) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	s.sum, s.probes = s.summary(), nil
	for _, shard := range fleet.ProbeShards(s.in.Scenario) {
		p, err := fleet.ReadProbe(ctx, c, shard)
		if err != nil {
			return err
		}
		s.progress()
		s.probes = append(s.probes, p)
	}
	if err := s.sample(ctx, c, v); err != nil {
		return err
	}
	status, err := c.Admin().Status(ctx)
	s.moved = status.Events != events
	return err
}

// awaitQuiet returns the count of events.
func awaitQuiet(ctx context.Context, c *driftproof.Client) (uint64, error) {
	for before := (driftproof.Status{Events: ^uint64(0)}); ; time.Sleep(quietGap) {
		status, err := c.Admin().Status(ctx)
		if err != nil || status.Events == before.Events {
			return status.Events, err
		}
		before = status
	}
}

// feed reads on in one share until it has caught up, and calls after with each page that it has taken in.
func (s *server) feed(ctx context.Context, i int, after func(*driftproof.FeedPage)) error {
	c, err := s.dial(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	share, shares := s.in.Slice.share(i, len(s.shares))
	for page, err := range c.Feed(ctx, driftproof.FeedOptions{Prefix: source.Pool + "/", Share: share, Shares: shares, Position: s.positions[i]}) {
		if _, trimmed := errors.AsType[*driftproof.TrimmedError](err); trimmed {
			s.noteTrimmed(time.Since(s.reached[i]), err)
		}
		if err != nil {
			return err
		}
		s.reached[i] = time.Now().Add(-page.Lag)
		s.reading.RLock()
		for j := range page.Events {
			s.shares[i].add(&page.Events[j])
		}
		s.reading.RUnlock()
		s.positions[i] = page.Position
		after(&page)
	}
	return nil
}

// noteTrimmed judges a feed that has met deleted events, by their age. The rule counts in service time, which may run a tenth fast.
func (s *server) noteTrimmed(age time.Duration, err error) {
	limit := s.in.Scenario.History.Retention.Duration
	if age = age.Round(time.Millisecond); s.in.Scenario.Expires() && age+age/10 >= limit {
		s.cameLate.Store(true)
		s.violations.notChecked("promise 1: the lab reached some events of %s only at an age of %v, and their limit was %v: %v", s.server, age, limit, err)
	} else {
		s.violations.add("promise 1: %s lacks events that nobody trimmed, and that no age limit covers: %v", s.server, err)
	}
}

// sample reads stretches of some streams, and looks up their cursors.
func (s *server) sample(ctx context.Context, c *driftproof.Client, v *violations) error {
	picks := slices.Repeat([]scenario.Pick{scenario.PickTraffic, scenario.PickEven}, sampledStreams/2)
	if len(s.in.Scenario.Traffic.Hot) > 0 {
		picks = append(picks, slices.Repeat([]scenario.Pick{scenario.PickHot}, 10)...)
	}
	random := rand.New(rand.NewPCG(s.in.Scenario.Seed, 0))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(sampledAtOnce)
	for _, pick := range picks {
		shard, offset := s.source.Pick(pick, random.Float64(), 0), random.Uint64()
		group.Go(func() error { return s.sampleStream(ctx, c, v, shard, offset) })
	}
	return group.Wait()
}

func (s *server) sampleStream(ctx context.Context, c *driftproof.Client, v *violations, shard uint32, offset uint64) error {
	stream := s.sum.streams.stream(shard)
	if s.in.Slice.Of > 0 && len(stream) == 0 {
		return nil // it may be in another slice
	}
	info, err := c.Describe(ctx, source.Name(shard))
	if err != nil {
		return err
	}
	at, ok := s.source.Resume(shard, info.Cursor)
	if s.in.Scenario.Fleet.Partitions == 0 && (!ok || at.N+1 != stream.end()) || uint64(info.Next) != stream.end() {
		v.add("cursor: %s holds %d events of %v, but gives the next number %d and the cursor %x",
			s.server, stream.end()-1, name(shard), info.Next, info.Cursor)
	}
	first := uint64(1)
	if s.in.Scenario.Expires() {
		first = uint64(info.First)
	} else if s.mayLack != nil {
		first = max(s.mayLack[shard], 1)
	}
	if uint64(info.First) > first {
		s.violations.add("promise 1: %s has deleted the events of %v below number %d, and nobody trimmed beyond %d", s.server, name(shard), info.First, first)
		return nil
	}
	next := first + offset%max(stream.end()-first, 1)
	until := min(next+sampledEvents, stream.end())
	for e, err := range c.Read(ctx, source.Name(shard), driftproof.ReadOptions{From: driftproof.Seq(next)}) {
		if _, trimmed := errors.AsType[*driftproof.TrimmedError](err); trimmed && s.in.Scenario.Expires() {
			until = next
			break
		} else if err != nil {
			return err
		}
		if uint64(e.Seq) != next || uint64(e.Token) != stream.tokenAt(next) {
			s.violations.add("promise 2: a read of %v from %s gave number %d with token %d, where its feed gave number %d with token %d",
				name(shard), s.server, e.Seq, e.Token, next, stream.tokenAt(next))
		}
		s.reading.Lock()
		s.shares[0].checkBytes(shard, &e)
		s.reading.Unlock()
		if next++; next >= until {
			break
		}
	}
	if next < until {
		s.violations.add("promise 1: a read of %v from %s ended before number %d, which its feed gave", name(shard), s.server, next)
	}
	s.progress()
	return nil
}
