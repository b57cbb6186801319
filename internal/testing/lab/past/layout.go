package past

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
	"github.com/driftproof/driftproof/internal/version"
)

// All that the lab knows of how history is laid out is in this file. TestAMadeUpPastIsLaidOutAsARealOne fails once it is out of date.
// A period is one archived run. All are of the level that a long history has, so the smaller ones of a cluster's first hours are left out.
// See journal/a-made-up-past.md.

// These repeat the product's rules for cutting windows and merging them.
const (
	windowWeight, eventWeight, entryWeight = 256 << 20, 32, 2 << 10
	windowAge                              = 10 * time.Minute
	defaultFanIn                           = 16
	// Windows are merged straight to the top level if FanIn of them take more than smallGroup, and all fill within so many times KeepLocal.
	smallGroup, fillsWithin = 64 << 20, 2
	// storedPart is about how much of its weight an unmerged run takes.
	storedPart = 0.3
)

const (
	// entriesPerSecond is about how many bundles a busy leader logs.
	entriesPerSecond = 2000
	// runEntries is the number of log entries in each run. Nothing depends on it but the length of names.
	runEntries = 64_000
	// mostRuns take about 10 GB of memory, and 16 GB on each server's disk.
	mostRuns = 4_000_000
	claim    = 1
)

func fanIn(h scenario.Storage) int { return cmp.Or(h.FanIn, defaultFanIn) }

// shapeOf returns the level of the past's runs, and how long its traffic takes to fill one.
func shapeOf(s *scenario.Scenario) (level uint8, seconds float64) {
	const z99, sizeWord = 2.326, 2
	h, size, n := s.History, s.Traffic.Payload, float64(fanIn(s.History))
	sigma := math.Log(float64(size.P99)/float64(size.Median)) / z99
	mean := float64(size.Median) * math.Exp(sigma*sigma/2)
	weight := h.PastRate*(mean+sizeWord+eventWeight) + min(h.PastRate/float64(s.Traffic.Group), entriesPerSecond)*entryWeight
	seconds = n * min(float64(cmp.Or(h.WindowBytes, windowWeight))/weight, windowAge.Seconds())
	if storedPart*weight*seconds > float64(cmp.Or(h.SmallGroup, smallGroup)) && n*seconds <= fillsWithin*h.KeepLocal().Seconds() {
		return catalog.TopLevel, n * seconds
	}
	return archiver.Level, seconds
}

// windows returns how many are in each run.
func (p *Past) windows() int {
	return int(math.Pow(float64(fanIn(p.history)), float64(p.level)))
}

// eventsPerRun returns how many a stream has in each. The stream without subjects has enough to outweigh the run's cuts, or else
// runs would count as sparse, and be merged further.
func (p *Past) eventsPerRun(stream int) int {
	if stream < depots {
		return 1
	}
	return 40 + p.windows()
}

// indexAt returns the log index after so many runs.
func indexAt(runs int) uint64 { return state.Origin + uint64(runs)*runEntries }

// Stored is a past in the product's formats.
type Stored struct {
	// Backup is what to found the cluster with. It has the state alone, and Place adds the runs.
	Backup *backup.Backup

	*Past
	began  time.Time
	log    log
	shards [streams]wire.ShardID
	tokens [streams]wire.Token
	runs   []storedRun
}

type storedRun struct {
	catalog.Run
	object, local []byte
}

// Store writes the past in memory, as that of a cluster with an archive at an address. It ends now.
func (p *Past) Store(ctx context.Context, archive string) (*Stored, error) {
	if p.periods > mostRuns {
		return nil, fmt.Errorf("the past has %d runs, and at most %d fit: lower history.past or history.past_rate", p.periods, mostRuns)
	}
	s := &Stored{Past: p, began: time.Now().Add(-p.history.Past.Duration), runs: make([]storedRun, p.periods)}
	if err := s.replay(ctx); err != nil {
		return nil, fmt.Errorf("making up the state: %w", err)
	}
	if err := s.eachRun(ctx, s.write); err != nil {
		return nil, fmt.Errorf("making up the runs: %w", err)
	}
	change := new(pb.ArchiveChange)
	for _, r := range s.runs {
		if r.Archived {
			change.Add = append(change.Add, &pb.ArchivedRun{Name: r.Name()})
		}
	}
	s.log.command(&pb.Request{Body: &pb.Request_ArchivePlaces{ArchivePlaces: &pb.ArchivePlaces{Places: []*pb.ArchivePlace{{Address: archive, Claim: claim}}}}})
	for names := change.Add; len(names) > 0; names = names[min(len(names), 1000):] {
		s.log.command(&pb.Request{Body: &pb.Request_Archive{Archive: &pb.ArchiveChange{Add: names[:min(len(names), 1000)]}}})
	}
	s.Backup = &backup.Backup{Manifest: backup.Manifest{Index: s.log.index}, State: s.log.Machine}
	return s, s.log.err
}

// Runs returns how many there are.
func (s *Stored) Runs() int { return len(s.runs) }

// Place puts the objects in the bucket, and the indexes and the young runs in the data folders of the servers, once those are founded.
// Each server gets files of its own, since a node reuses the files that it drops.
func (s *Stored) Place(ctx context.Context, cluster string, put func(key string, data []byte), folders []string) error {
	for _, r := range s.runs {
		if r.Archived {
			put(cluster+"/"+catalog.Run{Info: r.Info}.File(), r.object)
		}
	}
	for _, suffix := range []string{"", ".open"} {
		put(fmt.Sprintf("%s/claim.%016x%s", cluster, claim, suffix), []byte("A made-up claim.\n"))
	}
	putOwn := func(name string, data []byte) { put(cluster+"/"+name, data) }
	if err := errors.Join(s.putLocators(ctx, putOwn), s.putIndexCopies(putOwn)); err != nil {
		return err
	}
	for _, folder := range folders {
		// The founding has left the inventory of a restore, with no runs. This is its name in a cluster that has run since.
		started := os.Rename(filepath.Join(folder, "restored.json"), filepath.Join(folder, "restored.checked.json"))
		if err := errors.Join(started, os.MkdirAll(filepath.Join(folder, storage.RunsDir(0)), 0o700)); err != nil {
			return err
		}
	}
	return s.eachRun(ctx, func(_ context.Context, i int) (err error) {
		for _, folder := range folders {
			err = errors.Join(err, os.WriteFile(filepath.Join(folder, storage.RunsDir(0), s.runs[i].File()), s.runs[i].local, 0o600))
		}
		return err
	})
}

func (s *Stored) eachRun(ctx context.Context, do func(context.Context, int) error) error {
	all, ctx := errgroup.WithContext(ctx)
	workers := runtime.GOMAXPROCS(0)
	for first := range workers {
		all.Go(func() (err error) {
			for i := first; i < len(s.runs) && err == nil; i += workers {
				err = cmp.Or(ctx.Err(), do(ctx, i))
			}
			return err
		})
	}
	return all.Wait()
}

// log applies entries as a server does, and keeps the first failure.
type log struct {
	*state.Machine
	index uint64
	out   state.Outcome
	err   error
}

func (l *log) apply(entry []byte) {
	l.index++
	l.err = cmp.Or(l.err, l.Apply(l.index, entry, &l.out))
}

func (l *log) command(r *pb.Request) *pb.Response {
	if l.apply(wire.CommandsEntry(wire.KindCommands, 0, r)); l.err != nil {
		return nil
	} else if refusal := l.out.Responses[0].GetError(); refusal != nil {
		l.err = fmt.Errorf("%T was refused: %s", r.Body, refusal.GetMessage())
	}
	return l.out.Responses[0]
}

// replay has the product's state machine reach the end of the past by a short cut. All of its time passes in the first entry.
// One session then takes the streams, and appends the heads of all their events at the end of the last run.
func (s *Stored) replay(ctx context.Context) error {
	l := &s.log
	l.Machine = state.New(nil)
	l.BeginAt(version.Newest)
	for tick := wire.TickEntry(wire.TickCap); l.err == nil && l.ServiceTime() < s.at(s.periods); l.err = cmp.Or(l.err, ctx.Err()) {
		l.index = state.Origin
		l.apply(tick)
	}
	const secret = 1
	session := l.command(&pb.Request{Body: &pb.Request_OpenSession{OpenSession: &pb.OpenSessionRequest{Secret: secret, LeaseMs: 10_000}}}).GetUpdate().GetSession()
	acquire := &pb.AcquireRequest{Session: session, Counter: 1}
	for stream := range streams {
		acquire.Shards = append(acquire.Shards, streamName(stream))
	}
	if l.command(&pb.Request{Body: &pb.Request_Acquire{Acquire: acquire}}); l.err != nil {
		return l.err
	}
	var bundle wire.BundleBuilder
	for stream := range streams {
		s.shards[stream], _ = l.Lookup(streamName(stream)) // the stream's end is checked below
		s.tokens[stream] = l.LatestRange(s.shards[stream]).Token
		for done, all := 0, s.periods*s.eventsPerRun(stream); done < all; done += wire.MaxAppendEvents {
			bundle.Add(&wire.Append{Secret: secret, Shard: s.shards[stream], Token: s.tokens[stream], Seq: wire.Seq(done + 1), Count: uint32(min(all-done, wire.MaxAppendEvents))}, nil)
		}
	}
	appends := bundle.Finish(nil, 0)
	wire.StampEntry(appends, 0, s.began.Add(s.at(s.periods)).UnixMilli())
	l.index = indexAt(s.periods) - 1
	l.apply(appends)
	for stream, id := range s.shards {
		if _, next := l.Bounds(id); next != wire.Seq(s.periods*s.eventsPerRun(stream)+1) {
			return errors.Join(l.err, fmt.Errorf("%s ends before number %d", streamName(stream), next))
		}
	}
	if err := l.seal(); err != nil {
		return err
	}
	l.command(&pb.Request{Body: &pb.Request_CloseSession{CloseSession: &pb.CloseSessionRequest{Session: session}}})
	return l.err
}

// seal takes the state through a backup, which has all verdicts as sealed.
func (l *log) seal() (err error) {
	var all, chunk []byte
	for snapshot, done := l.BeginBackup(), false; !done; all = append(all, chunk...) {
		chunk, done = snapshot.Next(chunk)
	}
	l.Machine, err = state.Load(bytes.NewReader(all))
	return err
}

// digestAt returns the digest of the verdicts through an index. Only the last can be checked against the state.
func (s *Stored) digestAt(index uint64) uint64 {
	switch index {
	case state.Origin:
		return 0
	case indexAt(s.periods):
		return s.log.Latest(0).Digest
	}
	return wire.Mix(1, index) | 1
}

// write makes the run of a period.
func (s *Stored) write(ctx context.Context, period int) error {
	after, through, start, end := indexAt(period), indexAt(period+1), s.at(period).Milliseconds(), s.at(period+1).Milliseconds()
	contents := run.Contents{Spans: &spans{Stored: s, period: period}, Ended: func(func(wire.Range, error) bool) {}, Version3: true, Header: run.Header{
		Extent: run.Extent{After: after, Through: through, Level: s.level, AfterDigest: s.digestAt(after), Digest: s.digestAt(through)}, StartMilli: start, EndMilli: end}}
	for window, windows := 1, s.windows(); window < windows; window++ {
		index := after + uint64(window*runEntries/windows)
		cut := run.Cut{Index: index, Digest: s.digestAt(index), Milli: start + (end-start)*int64(window)/int64(windows)}
		if window%fanIn(s.history) == 0 {
			cut.Level = 1
		}
		contents.Cuts = append(contents.Cuts, cut)
	}
	var file bytes.Buffer
	info, err := run.Write(ctx, &file, contents)
	if err != nil {
		return err
	}
	r := &s.runs[period]
	r.Info, r.Archived, r.object = info, s.at(s.periods)-s.at(period+1) >= s.history.KeepLocal(), bytes.Clone(file.Bytes())
	opened, err := run.Open(info, bytes.NewReader(r.object))
	if r.local = r.object; err == nil && r.Archived {
		r.local = r.object[opened.IndexOffset():]
	}
	return err
}

// spans is a run.Cursor over a period's events. The streams' ids rise with their numbers.
type spans struct {
	*Stored
	period, next int
	events       []run.Event
}

func (c *spans) Next() bool {
	if c.next == streams {
		return false
	}
	stream, at := c.next, c.at(c.period+1)
	e := run.Event{Token: c.tokens[stream], Index: indexAt(c.period + 1), ServiceMilli: at.Milliseconds(), UnixMilli: c.began.Add(at).UnixMilli(), Data: []byte("-")}
	if stream < depots {
		parcel := c.parcelAt(stream, c.period)
		e.Data, e.SubjectLen = append([]byte(Subject(parcel)), scan(parcel, stream)...), uint8(len(Subject(parcel)))
	}
	c.next, c.events = c.next+1, c.events[:0]
	for i := range c.eventsPerRun(stream) {
		e.Seq = wire.Seq(c.period*c.eventsPerRun(stream) + i + 1)
		c.events = append(c.events, e)
	}
	return true
}

func (c *spans) Span() run.Span               { return run.SpanOf(c.shards[c.next-1], c.events) }
func (c *spans) Events() ([]run.Event, error) { return c.events, nil }
func (*spans) Err() error                     { return nil }
func (*spans) Close()                         {}

// Describe says what an object is like inside, leaving out all that depends on its events. It is for comparing a made-up past with a real one.
func Describe(key string, object []byte) string {
	stored, ok := catalog.ParseFile(filepath.Base(key))
	if !ok {
		return "no run"
	}
	r, err := run.Open(stored.Info, bytes.NewReader(object))
	if err != nil {
		return err.Error()
	}
	var levels []uint8
	for _, cut := range r.Cuts() {
		levels = append(levels, cut.Level)
	}
	return fmt.Sprintf("a run of level %d with cuts of the levels %v, in format %d", stored.Level, levels, object[len(object)-5]) // which a checksum follows
}
