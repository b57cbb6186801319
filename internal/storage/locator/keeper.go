package locator

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

const (
	defaultLeafRuns = 16
	// A node lists the locators this often, and at once if it finds one gone, but with a pause between two listings.
	defaultListEvery, listPause = 30 * time.Second, 100 * time.Millisecond
	// So many long lists of entries stay in memory. A year of one stream has about 10, with 2 MB in all.
	recentLists = 256
	headsAtOnce = 16
)

// Store is the part of the archive that has one set's locators.
type Store interface {
	// List returns the names of its objects. Those in left are only at an address that the archive is moving away from.
	List(context.Context) (names, left []string, _ error)
	Open(ctx context.Context, name string) io.ReaderAt
	// Writer returns a way to upload objects that are made from some runs. It fails once an erasure may concern any of those.
	Writer(ctx context.Context, from []run.Info) func(name string, data *io.SectionReader) error
	Delete(ctx context.Context, name string) error
}

// Set is one storage set on one node.
type Set interface {
	// Runs returns the runs of this history.
	Runs() catalog.Runs
	// Leads reports whether the node does the set's upkeep, is current, and lacks no run, whose locator it would take for needless.
	Leads() bool
	HasIndex(catalog.Run) bool
	// Enabled reports whether the cluster has an archive, and a version that has locators.
	Enabled() bool
	// MayIndex is false while an erasure may concern a run.
	MayIndex(run.Info) bool
	Read(ctx context.Context, r run.Info, use func(index *run.Reader, blocks io.ReaderAt) error) error
	Scratch() (run.Scratch, error)
}

// Config is what a Keeper needs.
type Config struct {
	Set    Set
	Store  Store
	Clock  clock.Clock
	Logger *slog.Logger
	Options
}

// Options are set only by tests.
type Options struct {
	// LeafRuns (16) is the least number of runs that get a locator.
	LeafRuns int
	// ListEvery (30 s) also paces the upkeep. A locator that has been replaced stays for twice as long.
	ListEvery time.Duration
}

// Keeper answers from one set's locators, and writes them while its node leads. It is safe for concurrent use.
type Keeper struct {
	cfg      Config
	locators atomic.Pointer[[]*Locator] // by id
	recent   *lru.Cache[question, []Entry]

	// tried says that a listing has ended, or has been waited for.
	tried  atomic.Bool
	toList wake.Bell
	listed wake.Signal
	// listing keeps an old listing from undoing a new one.
	listing sync.Mutex

	viewing sync.Mutex
	view    *view
	viewed  []*Locator

	mu sync.Mutex
	// suspects have a key whose slot has failed to read.
	suspects map[*Locator]question
	upkeep
}

// New returns a set's Keeper. The caller runs Run for as long as the set is open.
func New(cfg Config) *Keeper {
	if cfg.LeafRuns == 0 {
		cfg.LeafRuns = defaultLeafRuns
	}
	if cfg.ListEvery == 0 {
		cfg.ListEvery = defaultListEvery
	}
	k := &Keeper{cfg: cfg, toList: wake.NewBell(), suspects: map[*Locator]question{},
		upkeep: upkeep{toWork: wake.NewBell(), needless: map[ID]clock.Instant{}, unread: map[run.Info]clock.Instant{}}}
	k.recent, _ = lru.New[question, []Entry](recentLists) // fails only for a size below 1
	k.locators.Store(new([]*Locator))
	return k
}

// Run does the work in the background, until the context ends.
func (k *Keeper) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { k.keepUp(ctx) })
	tasks.Go(func() { clock.Every(ctx, k.cfg.Clock, k.cfg.ListEvery/6, k.toWork.Ring) })
	tasks.Go(func() { clock.Every(ctx, k.cfg.Clock, k.cfg.ListEvery, k.toList.Ring) })
	for k.toList.Wait(ctx) {
		if k.mayHaveAny(k.cfg.Set.Runs()) {
			k.dropDamaged(ctx)
			_, _ = k.list(ctx) // lookups do without, and the next listing may succeed
			k.tried.Store(true)
		}
		k.listed.Fire()
		_ = clock.Sleep(ctx, k.cfg.Clock, min(listPause, k.cfg.ListEvery))
	}
}

func (k *Keeper) known() []*Locator { return *k.locators.Load() }

// mayHaveAny spares a small archive the listings.
func (k *Keeper) mayHaveAny(runs catalog.Runs) bool {
	return len(k.known()) > 0 || len(runs) >= k.cfg.LeafRuns && runs[k.cfg.LeafRuns-1].Archived && k.cfg.Set.Enabled()
}

// listing is what the archive has, by locator.
type listing struct {
	names map[ID][]string
	// left are at an address that the archive is moving away from, and newer of a format that this program does not know.
	left, newer map[ID]bool
}

// list learns which locators there are.
func (k *Keeper) list(ctx context.Context) (listing, error) {
	k.listing.Lock()
	defer k.listing.Unlock()
	found := listing{map[ID][]string{}, map[ID]bool{}, map[ID]bool{}}
	names, left, err := k.cfg.Store.List(ctx)
	if err != nil {
		return found, err
	}
	var mu sync.Mutex
	var locators []*Locator
	var loading errgroup.Group
	loading.SetLimit(headsAtOnce)
	for i, name := range slices.Concat(names, left) {
		if id, ok := ParseName(name); ok {
			found.names[id] = append(found.names[id], name)
		}
		id, size, isHead := parseHeadName(name)
		if !isHead {
			continue
		}
		found.left[id] = i >= len(names)
		loading.Go(func() error {
			l, err := k.load(ctx, id, size)
			mu.Lock()
			defer mu.Unlock()
			if found.newer[id] = errors.Is(err, wire.ErrVersion); err == nil {
				locators = append(locators, l)
			} else if !found.newer[id] && !errors.Is(err, ErrDamaged) && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			return nil
		})
	}
	err = loading.Wait()
	k.setKnown(locators)
	return found, err
}

func (k *Keeper) setKnown(locators []*Locator) {
	slices.SortFunc(locators, func(a, b *Locator) int { return compareIDs(a, b.ID) })
	k.locators.Store(&locators)
}

// change is setKnown for what this node has just written or deleted.
func (k *Keeper) change(edit func([]*Locator) []*Locator) {
	k.listing.Lock()
	defer k.listing.Unlock()
	k.setKnown(edit(slices.Clone(k.known())))
}

func (k *Keeper) byID(id ID) *Locator {
	known := k.known()
	if i, found := slices.BinarySearchFunc(known, id, compareIDs); found {
		return known[i]
	}
	return nil
}

func (k *Keeper) load(ctx context.Context, id ID, size int) (l *Locator, err error) {
	if l = k.byID(id); l != nil {
		return l, nil
	}
	head := make([]byte, size)
	for try := 0; try == 0 || try == 1 && errors.Is(err, ErrDamaged); try++ {
		if err = readFull(k.cfg.Store.Open(ctx, id.headName(size)), head, 0); err == nil {
			l, err = parseHead(id, head)
		}
	}
	return l, err
}

func (k *Keeper) suspect(l *Locator, t table, key uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.suspects[l] = question{l.ID, t, key}
	k.toList.Ring()
}

// dropDamaged reads the suspect slots once more. Any node drops a locator that fails again, since the one that leads may never read that slot.
func (k *Keeper) dropDamaged(ctx context.Context) {
	k.mu.Lock()
	suspects := maps.Clone(k.suspects)
	clear(k.suspects)
	k.mu.Unlock()
	for l, q := range suspects {
		_, _, err := l.find(q.table, q.key, func(name string) io.ReaderAt { return k.cfg.Store.Open(ctx, name) })
		k.dropIfDamaged(ctx, l, err)
	}
}

// dropIfDamaged deletes the head of a locator that has failed to read. Its runs then get a new one, and its parts go as leftovers.
func (k *Keeper) dropIfDamaged(ctx context.Context, l *Locator, failure error) {
	if !errors.Is(failure, ErrDamaged) && !errors.Is(failure, fs.ErrNotExist) {
		return
	}
	// If the head is gone too, the locator has been replaced, or the archive is not mounted.
	if head := l.headName(); readFull(k.cfg.Store.Open(ctx, head), make([]byte, 1), 0) == nil && k.deleteHead(ctx, l) == nil {
		k.cfg.Logger.Warn("a locator in the archive could not be read, and is made again", "locator", head, "err", failure)
	}
}

func (k *Keeper) deleteHead(ctx context.Context, l *Locator) error {
	err := k.cfg.Store.Delete(ctx, l.headName())
	if err == nil {
		k.change(func(all []*Locator) []*Locator {
			return slices.DeleteFunc(all, func(o *Locator) bool { return o.ID == l.ID })
		})
	}
	return err
}
