package backup

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// wallAt is a clock whose wall time stands still.
type wallAt struct {
	clock.Clock
	time.Time
}

func (w wallAt) Wall() time.Time { return w.Time }

var noon = time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)

// backupOf returns a backup of a cluster with the given floor.
func backupOf(t *testing.T, cluster string, floor wire.Token, taken time.Time) *Backup {
	t.Helper()
	b := &Backup{Manifest: Manifest{Cluster: cluster, Time: taken}, State: state.New(nil)}
	if err := b.State.Restore().Begin(floor); err != nil {
		t.Fatal(err)
	}
	return b
}

func TestFloor(t *testing.T) {
	const hour, day = wire.Token(3600e6), wire.Token(86400e6)
	now := ClockToken(noon)
	for name, c := range map[string]struct {
		floor, last wire.Token
		age         time.Duration
		refused     bool
		want        wire.Token // with --above 1, if it is refused without
	}{
		"a first restore":               {age: time.Hour, want: now},
		"a second one":                  {age: time.Hour, last: now - hour, want: now},
		"a cluster restored long ago":   {floor: now - 13*day, want: now},
		"a cluster restored lately":     {floor: now - 12*day, refused: true, want: now},
		"a backup from the future":      {age: -time.Hour, refused: true, want: now},
		"a cluster ahead of the clock":  {floor: now + hour, refused: true, want: now + hour + minGap},
		"a restore ahead of the clock":  {last: now + hour, refused: true, want: now + hour + minGap},
		"a restore at the same instant": {last: now, refused: true, want: now + minGap},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b, wall := backupOf(t, "a", c.floor, noon.Add(-c.age)), wallAt{clock.System{}, noon}
			floor, err := b.Renew(t.Context(), wall, Record{Floor: c.last}, 0)
			if errors.Is(err, ErrNeedsAbove) != c.refused {
				t.Fatalf("got %d, %v", floor, err)
			}
			if c.refused {
				floor, err = b.Renew(t.Context(), wall, Record{Floor: c.last}, 1)
			}
			if err != nil || floor != c.want || b.State.TokenFloor() != c.want {
				t.Errorf("got %d, %v, and want %d", floor, err, c.want)
			}
		})
	}
}

// hurried is a clock whose sleeps take no time.
type hurried struct{ *clock.Manual }

func (h hurried) AfterFunc(d time.Duration, f func()) clock.Timer {
	defer h.Advance(d)
	return h.Manual.AfterFunc(d, f)
}

func TestARestoreSoonAfterAnother(t *testing.T) {
	for name, c := range map[string]struct {
		passed, setBack, backupAhead time.Duration
		otherBoot, refused, jumps    bool
	}{
		"at once":                         {},
		"after a minute":                  {passed: time.Minute},
		"of a backup from the future":     {backupAhead: time.Hour, refused: true},
		"on another machine":              {passed: time.Minute, otherBoot: true, refused: true},
		"on another machine, in an hour":  {passed: time.Hour, otherBoot: true},
		"with the clock set back to then": {passed: 24 * time.Hour, setBack: 24*time.Hour - time.Minute, refused: true, jumps: true},
	} {
		t.Run(name, func(t *testing.T) {
			clk, folder := hurried{new(clock.Manual)}, disk.Dir(t.TempDir())
			clk.StepWall(noon.Sub(clk.Wall()))
			first := NewRecord(clk, ClockToken(noon))
			if c.otherBoot {
				first.boot = "another"
			}
			written := WriteNote(folder, first)
			last, err := ReadNote(folder)
			if err := errors.Join(written, err); err != nil || last != first {
				t.Fatalf("the note gave %v, %v", last, err)
			}
			clk.Advance(c.passed)
			clk.StepWall(-c.setBack)
			b := backupOf(t, "a", 0, noon.Add(c.backupAhead))
			floor, err := b.Renew(t.Context(), clk, last, 0)
			if errors.Is(err, ErrNeedsAbove) != c.refused {
				t.Fatalf("got %d, %v", floor, err)
			}
			if c.refused {
				floor, err = b.Renew(t.Context(), clk, last, 1)
			}
			want := ClockToken(clk.Wall())
			if c.jumps {
				want = first.Floor + 1<<30
			}
			if err != nil || floor != want || floor < first.Floor+1<<21 {
				t.Errorf("got %d, %v, and want %d", floor, err, want)
			}
		})
	}
}

// Each restore is on a machine of its own, and is of a copy of any backup so far.
func TestNoOrderOfRestoresLowersTokens(t *testing.T) {
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		now, floors, highest := noon, []wire.Token{0}, wire.Token(1000)
		for range 20 {
			passed := time.Minute << rng.IntN(16)
			now = now.Add(passed)
			b, wall := backupOf(t, "a", floors[rng.IntN(len(floors))], noon), wallAt{Time: now}
			floor, err := b.Renew(t.Context(), wall, Record{}, 0)
			if errors.Is(err, ErrNeedsAbove) {
				floor, err = b.Renew(t.Context(), wall, Record{}, highest)
			}
			if err != nil || floor < highest {
				t.Fatalf("seed %d: floor %d follows token %d (%v)", seed, floor, highest, err)
			}
			floors, highest = append(floors, floor), floor+1_000_000
		}
	}
}

// The second restore finds the first one's note, and is given the highest token. The third is of a copy, on a new machine.
func TestARestoreThatIsGivenTheHighestTokenStaysBelowALaterOne(t *testing.T) {
	first := ClockToken(noon)
	for name, c := range map[string]struct {
		floor  wire.Token
		last   Record
		behind time.Duration
	}{
		"soon after another": {last: Record{Floor: first}},
		"of a restored cluster, on a clock that is behind": {floor: first, behind: time.Hour},
	} {
		second, err := backupOf(t, "a", c.floor, noon).Renew(t.Context(), wallAt{clock.System{}, noon.Add(time.Minute - c.behind)}, c.last, first+100)
		third, refused := backupOf(t, "a", 0, noon).Renew(t.Context(), wallAt{clock.System{}, noon.Add(2 * time.Minute)}, Record{}, 0)
		if err := errors.Join(err, refused); err != nil || second < first+100 || third <= second {
			t.Errorf("%s: the floors are %d, %d and %d: %v", name, first, second, third, err)
		}
	}
}

func TestAFamilyKnowsItsDescendantsAndNoStranger(t *testing.T) {
	folder := disk.Dir(t.TempDir() + "/restores")
	restore := func(cluster string, from, wantLast, floor wire.Token) {
		t.Helper()
		family, err := backupOf(t, cluster, from, noon).Family(folder)
		if err != nil || family.Last.Floor != wantLast {
			t.Fatalf("%s: the last floor is %d (%v), not %d", cluster, family.Last.Floor, err, wantLast)
		}
		if err := family.Add(Record{Floor: floor}); err != nil {
			t.Fatal(err)
		}
	}
	restore("parent", 0, 0, 100)
	restore("child", 100, 100, 200)
	restore("../stranger", 0, 0, 900)
	restore("grandchild", 200, 200, 300)
	restore("parent", 0, 300, 400)
	restore("child", 100, 400, 500)
}

func TestARestoreOnAnotherMachineFindsAFloorInTheBucket(t *testing.T) {
	clk := hurried{new(clock.Manual)}
	clk.StepWall(noon.Sub(clk.Wall()))
	notes, ahead := BucketNotes{archive.New(archive.Folder{FS: disk.Dir(t.TempDir())}, new(clock.Manual))}, ClockToken(noon.Add(24*time.Hour))
	for _, floor := range []wire.Token{ahead, ClockToken(noon.Add(-time.Hour))} {
		if err := notes.NoteRestore(t.Context(), NewRecord(clk, floor)); err != nil {
			t.Fatal(err)
		}
	}
	last, err := notes.LastRestore(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if floor, err := backupOf(t, "a", 0, noon).Renew(t.Context(), clk, last, 0); !errors.Is(err, ErrNeedsAbove) {
		t.Errorf("with no --above, the floor is %d (%v)", floor, err)
	}
	if floor, err := backupOf(t, "a", 0, noon).Renew(t.Context(), clk, last, 1); err != nil || floor <= ahead {
		t.Errorf("the floor is %d after %d (%v)", floor, ahead, err)
	}
}
