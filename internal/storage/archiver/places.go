package archiver

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// The log says where the archive is, and a node goes by that alone. Its own setting only proposes the first place, or names
// another way to it. A node keeps what it has heard on its disk and reports it, since a log that goes back does not
// bring the objects back with it. See journal/archive-address.md.

// placesFile has a pb.ArchivePlaces, and then its checksum.
const placesFile = "archive-places"

// PlacesConfig is what Places needs.
type PlacesConfig struct {
	// Setting is the node's own --archive or "", and Bucket the first folder there.
	Setting string
	Bucket  archive.Bucket
	// Open returns a numbered folder of the cluster at an address. It does not try to reach it.
	Open func(address string, folder uint32) (archive.Bucket, error)
	// FS is the node's data folder.
	FS    disk.FS
	Clock clock.Clock
}

// Places is what a node knows of where the archive is. All of its sets share one. It is safe for concurrent use.
type Places struct {
	cfg   PlacesConfig
	known atomic.Pointer[pb.ArchivePlaces]

	noted atomic.Pointer[note]
	// copied has a key for each object that copyAll has seen to, so that its next try does not read them all again.
	copied sync.Map

	mu     sync.Mutex
	stores map[storeKey]*archive.Archive

	saving sync.Mutex
	saved  *pb.ArchivePlaces
}

type storeKey struct {
	address string
	folder  uint32
}

// NewPlaces returns the places that the node's folder has on record.
func NewPlaces(cfg PlacesConfig) (*Places, error) {
	p := &Places{cfg: cfg, stores: map[storeKey]*archive.Archive{}}
	if cfg.Bucket != nil {
		p.stores[storeKey{address: cfg.Setting}] = archive.New(cfg.Bucket, cfg.Clock)
	}
	saved := new(pb.ArchivePlaces)
	if coded, err := disk.ReadIfPresent(cfg.FS, placesFile); err != nil {
		return nil, err
	} else if len(coded) > 4 {
		if body := coded[:len(coded)-4]; slices.Equal(withSum(slices.Clone(body)), coded) && proto.Unmarshal(body, saved) == nil {
			p.Learn(saved) // or else the ledger says it again
		}
	}
	p.saved = p.Known()
	return p, nil
}

func withSum(b []byte) []byte {
	return binary.LittleEndian.AppendUint32(b, crc32.Checksum(b, crc32.MakeTable(crc32.Castagnoli)))
}

// Known returns all that the node has heard, or nil. The caller must not change it.
func (p *Places) Known() *pb.ArchivePlaces { return p.known.Load() }

// Learn takes what a ledger says. It never blocks.
func (p *Places) Learn(news *pb.ArchivePlaces) {
	for known := p.Known(); !p.known.CompareAndSwap(known, sets.MergePlaces(known, news.GetPlaces()...)); {
		known = p.Known()
	}
}

// Save puts what is new on the disk.
func (p *Places) Save() error {
	p.saving.Lock()
	defer p.saving.Unlock()
	known := p.Known()
	if known == p.saved {
		return nil
	}
	coded, err := proto.Marshal(known)
	if err == nil {
		err = disk.WriteFile(p.cfg.FS, placesFile, withSum(coded))
	}
	if err == nil {
		p.saved = known
	}
	return err
}

// Any reports whether the node has an archive to go to, attached or not.
func (p *Places) Any() bool { return p.Known() != nil || p.cfg.Bucket != nil }

// UnknownSetting returns the node's setting, unless that is known to lead to the archive, or to an address that the archive has left
// and has not come back to.
func (p *Places) UnknownSetting() string {
	current, reached := sets.CurrentPlace(p.Known()), p.reachedBySetting()
	cameBack := slices.ContainsFunc(reached, func(at *pb.ArchivePlace) bool { return sets.LeadsTo(current.GetAddress(), at) })
	if sets.LeadsTo(p.cfg.Setting, current) || len(reached) > 0 && !cameBack {
		return ""
	}
	return p.cfg.Setting
}

// reachedBySetting returns the places, past or present, to which the node's setting is known to lead.
func (p *Places) reachedBySetting() []*pb.ArchivePlace {
	return slices.DeleteFunc(slices.Clone(p.Known().GetPlaces()), func(at *pb.ArchivePlace) bool { return !sets.LeadsTo(p.cfg.Setting, at) })
}

// checkSetting fails if the node was told of another archive than the cluster's.
func (p *Places) checkSetting() error {
	if current, own := sets.CurrentPlace(p.Known()), p.cfg.Setting; current != nil && own != "" && len(p.reachedBySetting()) == 0 {
		return fmt.Errorf("its --archive is %q, but the cluster's archive is %q, and nothing is sent elsewhere: "+
			"remove that setting, or run `driftproof archive move` if the archive should go there", own, current.GetAddress())
	}
	return nil
}

type note struct {
	err   error
	shown bool
}

// Note records how the leader's last try to attach or to move the archive has gone. With shown, that is a problem of its node.
func (p *Places) Note(err error, shown bool) { p.noted.Store(&note{err, shown}) }

// Noted returns what Note was last given.
func (p *Places) Noted() error { return cmp.Or(p.noted.Load(), new(note)).err }

// Problem returns the same for the node's report, if it is to be shown. Otherwise it tells of a listing that hangs.
func (p *Places) Problem() string {
	if n := p.noted.Load(); n != nil && n.err != nil && n.shown {
		return strings.ToValidUTF8(n.err.Error(), "?")
	}
	holding, _ := p.holding() // a place that cannot be opened has no listing
	for _, at := range holding {
		if err := at.CheckListings(); err != nil {
			return fmt.Sprintf("cannot %s: %v", sets.WriteArchive, err)
		}
	}
	return ""
}

// Forget empties the caches of objects' bytes, which may hold some that turned out wrong.
func (p *Places) Forget() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, store := range p.stores {
		store.Forget()
	}
}

// place is a place with this node's way to it. Its ArchivePlace is nil for the node's own setting while nothing is attached.
type place struct {
	*pb.ArchivePlace
	*archive.Archive
}

func (p *Places) open(at *pb.ArchivePlace) (place, error) {
	key := storeKey{cmp.Or(at.GetAddress(), p.cfg.Setting), at.GetFolder()}
	if sets.LeadsTo(p.cfg.Setting, at) {
		key.address = p.cfg.Setting
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stores[key] == nil {
		if key.address == "" || p.cfg.Open == nil {
			return place{}, errNoArchive
		}
		bucket, err := p.cfg.Open(key.address, key.folder)
		if err != nil {
			return place{}, err
		}
		p.stores[key] = archive.New(bucket, p.cfg.Clock)
	}
	return place{at, p.stores[key]}, nil
}

var errNoArchive = errors.New("no archive is attached, and this node was started without --archive")

// current returns the only place to which anything may be sent.
func (p *Places) current() (place, error) { return p.open(sets.CurrentPlace(p.Known())) }

// holding returns the places that may have objects, in the order in which objects pass through them. The last is the current one.
func (p *Places) holding() (all []place, _ error) {
	known := p.Known()
	for _, at := range append(sets.LeftPlaces(known), sets.CurrentPlace(known)) {
		opened, err := p.open(at)
		if err != nil {
			return nil, err
		}
		all = append(all, opened)
	}
	return all, nil
}

func (p *Places) moving() bool { return len(sets.LeftPlaces(p.Known())) > 0 }

// leftPatience is how long a place that the archive has left may take to answer, before other work goes on without it.
const leftPatience = 3 * time.Second

// withoutSilent returns a context in which no request waits for such a place. The archive may be moving because it hangs.
func (p *Places) withoutSilent(ctx context.Context) context.Context {
	for _, at := range sets.LeftPlaces(p.Known()) {
		if left, err := p.open(at); err == nil && p.isSilent(ctx, left, leftPatience) {
			ctx = left.LeaveOut(ctx, fmt.Errorf("the archive's old address %q does not answer", at.GetAddress()))
		}
	}
	return ctx
}

// isSilent reports whether a place leaves the smallest of requests unanswered for some time.
func (p *Places) isSilent(ctx context.Context, at place, patience time.Duration) bool {
	asking, cancel := clock.WithTimeout(ctx, p.cfg.Clock, patience)
	defer cancel()
	return at.Find(asking, claimName(at.ArchivePlace)) != nil && asking.Err() != nil
}

// CheckNotSilent fails within seconds if the archive gives no answer. A read takes a minute to find that out.
func (p *Places) CheckNotSilent(ctx context.Context) error {
	if at, err := p.current(); err == nil && p.isSilent(ctx, at, 2*leftPatience) {
		return errors.New("the archive does not answer")
	}
	return nil
}

type progressKey struct{}

// WithProgress returns a context in which each read of an object that succeeds calls progressed, in any goroutine.
func WithProgress(ctx context.Context, progressed func()) context.Context {
	return context.WithValue(ctx, progressKey{}, progressed)
}

// object reads an object wherever it now is.
type object struct {
	places *Places
	ctx    context.Context
	name   string
	size   int64
	scan   bool
}

// ReadAt looks where the object comes from before it looks where it goes, so that it cannot miss one that moves meanwhile.
// It begins at the end too, since a place that is being left may be slow to say that it is down.
func (o object) ReadAt(b []byte, offset int64) (n int, failure error) {
	known := o.places.Known()
	all, err := o.places.holding()
	if len(all) > 1 {
		all = slices.Insert(all, 0, all[len(all)-1])
	}
	for _, at := range all {
		if n, err = at.Reader(o.ctx, o.name, o.size, o.scan).ReadAt(b, offset); err == nil || errors.Is(err, io.EOF) {
			if progressed, ok := o.ctx.Value(progressKey{}).(func()); ok {
				progressed()
			}
			return n, err
		} else if failure == nil || errors.Is(failure, fs.ErrNotExist) {
			failure = err
		}
	}
	if errors.Is(failure, fs.ErrNotExist) && o.places.Known() != known {
		return o.ReadAt(b, offset)
	}
	return 0, cmp.Or(failure, err)
}
