package backup

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// A repository's objects never change, and their names say all that is needed to choose among them:
//
//	v1.CHAIN.CLUSTER.INDEX.SIZEb.state    a backup's stream without its runs
//	v1.CHAIN.CLUSTER.INDEX.SET.RUN.run    a run, without the events that were trimmed as of the log index INDEX
//	v1.CHAIN.CLUSTER.INDEX.oldest         a prune's empty mark, before which no state counts as a backup any more
//
// Three more empty marks are named as unfinished uploads are, so that every release counts and prunes them alike:
//
//	v1.CHAIN.CLUSTER.0.oldest.begun       stored before a later chain's first cut
//	v1.CHAIN.CLUSTER.INDEX.oldest.of-MARK after a recovery, names the epoch of a backup's runs until its state is stored
//	v1.CHAIN.CLUSTER.INDEX.oldest.clean   stored once a prune has removed all that was erased before INDEX
//
// A state is stored last, and makes the backup. A backup may use any run of its chain whose INDEX is no higher than its
// own, since such a run has all the events that the backup keeps. So no object lists others, two backups may store the
// same events, and a run can be replaced while a backup that builds on it is being taken.
// See journal/incremental-backups.md.

// ID names a backup in a repository.
type ID struct {
	// Chain counts from 1, and rises with each full backup.
	Chain   uint64
	Cluster string
	Index   uint64
}

// String returns the ID as an operator writes it.
func (id ID) String() string { return fmt.Sprintf("%d-%d", id.Chain, id.Index) }

// Compare puts older backups first. It uses no clock: Add sees to it that no backup is cut after one of a later chain.
func (id ID) Compare(o ID) int {
	return cmp.Or(cmp.Compare(id.Chain, o.Chain), cmp.Compare(id.Cluster, o.Cluster), cmp.Compare(id.Index, o.Index))
}

func (id ID) sameChain(o ID) bool { return id.Chain == o.Chain && id.Cluster == o.Cluster }

// object is a state, a run or a mark. A state has only its Bytes in Info.
type object struct {
	ID
	set wire.SetID
	run.Info
	isMark bool
}

func (o object) isState() bool { return o.Through == 0 && !o.isMark }

func (o object) name() string {
	start := fmt.Sprintf("v1.%06d.%s.%012d.", o.Chain, o.Cluster, o.Index)
	if o.isMark {
		return start + "oldest"
	} else if o.isState() {
		return fmt.Sprintf("%s%db.state", start, o.Bytes)
	}
	return fmt.Sprintf("%s%d.%s.run", start, o.set, o.Name())
}

const begunSuffix, cleanSuffix = ".begun", ".clean"

func markName(id ID, suffix string) string { return object{ID: id, isMark: true}.name() + suffix }

var (
	objectName  = regexp.MustCompile(`^v1\.([0-9]+)\.([\w-]{1,64})\.([0-9]+)\.(?:([0-9]+)b\.state|([0-9]+)\.([^.]+)\.run|(oldest))`)
	laterFormat = regexp.MustCompile(`^v([2-9]|[1-9][0-9]+)\.[0-9]{6}.*\.(state|run)$`)
)

// parseObject also takes a name that only begins with an object's, as what is left of an unfinished upload does.
func parseObject(name string) (o object, ok bool) {
	m := objectName.FindStringSubmatch(name)
	if m == nil {
		return o, false
	}
	number := func(text string) uint64 {
		n, _ := strconv.ParseUint(text, 10, 62) // writing the name again shows whether it was read
		return n
	}
	o.ID, o.isMark = ID{number(m[1]), m[2], number(m[3])}, m[7] != ""
	if o.Bytes, ok = int64(number(m[4])), true; m[6] != "" {
		o.Info, ok = run.ParseName(m[6])
		o.set, ok = wire.SetID(number(m[5])), ok && number(m[5]) < sets.Max && o.After >= state.Origin && o.Through <= o.Index
	}
	return o, ok && strings.HasPrefix(name, o.name())
}

// listing is what a repository held at about one time.
type listing struct {
	// states has one for each backup, oldest first.
	states []object
	// runs are sorted by their IDs.
	runs []object
	// names has all that are ours, of whole objects or not.
	names []string
	// latest is the highest ID among them. The next backup goes on in its chain, so that no leftover stays ahead of every prune.
	latest ID
	// oldest is that of the highest prune's mark, and clean that of the highest with cleanSuffix.
	oldest, clean ID
	// ending has the runs by where they end, the widest first, and of those the one with the fewest trimmed events.
	ending map[ending][]object
}

type ending struct {
	at  ID
	set wire.SetID
}

func (o object) end() ending { return ending{ID{o.Chain, o.Cluster, o.Through}, o.set} }

// hasRival reports whether another run ends where this one does.
func (l *listing) hasRival(o object) bool { return len(l.ending[o.end()]) > 1 }

// displaces reports whether a run has a rival that was trimmed later, as the merged run of an overtaken prune has.
func (l *listing) displaces(o object) bool {
	return slices.ContainsFunc(l.ending[o.end()], func(rival object) bool { return rival.After > o.After && rival.Index > o.Index })
}

// clone returns a listing on which passOver may be called.
func (l *listing) clone() *listing {
	c := *l
	c.ending = maps.Clone(l.ending)
	return &c
}

// passOver keeps a run out of every path.
func (l *listing) passOver(o object) {
	l.ending[o.end()] = slices.DeleteFunc(slices.Clone(l.ending[o.end()]), func(other object) bool { return other == o })
}

func newListing(names []string) (*listing, error) {
	l := &listing{ending: map[ending][]object{}}
	for _, name := range names {
		o, ok := parseObject(name)
		if laterFormat.MatchString(name) {
			return nil, fmt.Errorf("%w: %q is from a later release", wire.ErrVersion, name)
		} else if !ok {
			continue
		}
		if o.Compare(l.latest) > 0 {
			l.latest = o.ID
		}
		switch l.names = append(l.names, name); {
		case name == markName(o.ID, cleanSuffix):
			l.clean = slices.MaxFunc([]ID{l.clean, o.ID}, ID.Compare)
		case name != o.name():
		case o.isMark:
			l.oldest = slices.MaxFunc([]ID{l.oldest, o.ID}, ID.Compare)
		case o.isState():
			l.states = append(l.states, o)
		default:
			l.runs = append(l.runs, o)
			l.ending[o.end()] = append(l.ending[o.end()], o)
		}
	}
	byID := func(a, b object) int { return a.Compare(b.ID) }
	slices.SortStableFunc(l.runs, byID)
	l.states = slices.DeleteFunc(l.states, func(o object) bool { return o.Compare(l.oldest) < 0 })
	slices.SortStableFunc(l.states, byID)
	l.states = slices.CompactFunc(l.states, func(a, b object) bool { return a.ID == b.ID })
	for _, runs := range l.ending {
		slices.SortFunc(runs, func(a, b object) int {
			return cmp.Or(cmp.Compare(a.After, b.After), cmp.Compare(b.Index, a.Index), run.Compare(a.Info, b.Info))
		})
	}
	return l, nil
}

// path returns the runs of a set that a backup uses, oldest first. Their digests show that each follows the last.
// The runs of one history are apart or nested, so taking the widest never leads to a dead end that another would avoid.
func (l *listing) path(id ID, set wire.SetID) (path []object, _ error) {
	for at := id; at.Index > state.Origin; at.Index = path[len(path)-1].After {
		runs := l.ending[ending{at, set}]
		i := slices.IndexFunc(runs, func(o object) bool {
			return o.Index <= id.Index && (len(path) == 0 || o.Digest == path[len(path)-1].AfterDigest)
		})
		if i < 0 {
			return nil, damaged("it lacks the run of set %d that ends at log index %d", set, at.Index)
		}
		path = append(path, runs[i])
	}
	slices.Reverse(path)
	return path, nil
}

// paths returns the paths of so many sets, one after another.
func (l *listing) paths(id ID, sets int) (all []object, _ error) {
	for set := range wire.SetID(sets) {
		path, err := l.path(id, set)
		if err != nil {
			return nil, err
		}
		all = append(all, path...)
	}
	return all, nil
}

// tips returns, for each set, the cut as far as which a chain has its runs with no gap. Those of unfinished backups count.
func (l *listing) tips(chain ID) (tips []run.Cut) {
	type place struct {
		set wire.SetID
		run.Cut
	}
	runs := slices.DeleteFunc(slices.Clone(l.runs), func(o object) bool { return !o.sameChain(chain) })
	slices.SortFunc(runs, func(a, b object) int { return cmp.Compare(a.Through, b.Through) })
	reached := map[place]bool{}
	for _, o := range runs {
		for int(o.set) >= len(tips) {
			tips = append(tips, run.Cut{Index: state.Origin})
		}
		if o.After == state.Origin || reached[place{o.set, run.Cut{Index: o.After, Digest: o.AfterDigest}}] {
			tips[o.set] = run.Cut{Index: o.Through, Digest: o.Digest}
			reached[place{o.set, tips[o.set]}] = true
		}
	}
	return tips
}
