package backup

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/storage/run"
)

// listingOf takes runs such as "1-5@9", which covers the log after index 1 through 5, and was stored as of index 9.
// A cut's digest is its index, unless the run ends in "!", which marks a history that parted after the run's start.
func listingOf(t *testing.T, runs string) *listing {
	var names []string
	for word := range strings.FieldsSeq(runs) {
		o := object{ID: ID{Chain: 1, Cluster: "c"}, Info: run.Info{Bytes: 1}}
		_, err := fmt.Sscanf(word, "%d-%d@%d", &o.After, &o.Through, &o.Index)
		must(t, err)
		o.AfterDigest, o.Digest = o.After, o.Through+uint64(100*strings.Count(word, "!"))
		names = append(names, o.name())
	}
	l, err := newListing(names)
	must(t, err)
	return l
}

func TestWhichRunsABackupUses(t *testing.T) {
	for name, c := range map[string]struct {
		runs string
		// want is the path of the backup at index 9, and tip is where the next backup begins.
		want string
		tip  uint64
	}{
		"a chain":                       {"1-3@5 3-5@5 5-9@9 9-12@12", "1-3@5 3-5@5 5-9@9", 12},
		"the widest":                    {"1-3@9 3-5@9 1-5@7 5-9@9", "1-5@7 5-9@9", 9},
		"the one with the most trimmed": {"1-5@5 1-5@7 5-9@9", "1-5@7 5-9@9", 9},
		"none of a later backup":        {"1-5@5 5-9@9 1-5@12 1-9@12", "1-5@5 5-9@9", 9},
		"none of another history":       {"1-3@5 3-5@5 1-5@7! 5-9@9", "1-3@5 3-5@5 5-9@9", 9},
		"a gap":                         {"1-3@5 5-9@9", "", 3},
	} {
		l, id := listingOf(t, c.runs), ID{1, "c", 9}
		path, err := l.path(id, 0)
		var got []string
		for _, o := range path {
			got = append(got, fmt.Sprintf("%d-%d@%d", o.After, o.Through, o.Index))
		}
		if !slices.Equal(got, strings.Fields(c.want)) || (err != nil) != (c.want == "") || l.tips(id)[0].Index != c.tip {
			t.Errorf("%s: got %v, %v, and the tips %v", name, got, err, l.tips(id))
		}
	}
}
