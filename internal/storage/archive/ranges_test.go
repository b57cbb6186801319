package archive

import (
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/driftproof/driftproof/internal/testing/lab/bucket"
)

// withNumbers returns an archive whose objects are named by their numbers, and a count of the requests to it.
func withNumbers(t *testing.T, objects int, change func(*http.Request)) (*Archive, *atomic.Int32) {
	store, requests := bucket.New(0), new(atomic.Int32)
	for i := range objects {
		store.Put(fmt.Sprintf("%06d", i), nil)
	}
	store.Put("claim", nil)
	return archiveBehind(t, func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		r.URL.Path = "/"
		change(r)
		store.ServeHTTP(w, r)
	}), requests
}

func checkRanges(t *testing.T, a *Archive) {
	t.Helper()
	names, err := a.ListRanges(t.Context(), Around("claim"), Range{"007000", "008500"}, Around("007500"), Around("015000"))
	for _, want := range []string{"007001", "008000", "008499", "015000", "claim"} {
		if err != nil || !slices.Contains(names, want) {
			t.Errorf("the listing lacks %s: %v", want, err)
		}
	}
}

func TestListingRangesCostsNoMoreInALargerBucket(t *testing.T) {
	for _, objects := range []int{20_000, 60_000} {
		a, requests := withNumbers(t, objects, func(*http.Request) {})
		checkRanges(t, a)
		// It takes the first page, two for the long range, and one for each other. One more shows that the last was not cut short.
		if checkRanges(t, a); requests.Load() != 6+5 {
			t.Errorf("two listings among %d objects took %d requests", objects, requests.Load())
		}
	}
}

func TestASmallBucketIsListedInOneRequest(t *testing.T) {
	var pages int
	a, _ := withNumbers(t, 900, func(r *http.Request) {
		if r.URL.Query().Has("list-type") {
			pages++
		}
	})
	if names, err := a.ListRanges(t.Context(), Around("000500"), Around("claim")); err != nil || len(names) != 901 || pages != 1 {
		t.Errorf("%d pages gave %d names: %v", pages, len(names), err)
	}
}

func TestAStoreThatAlwaysListsFromTheStartIsListedWhole(t *testing.T) {
	a, _ := withNumbers(t, 16_000, func(r *http.Request) {
		query := r.URL.Query()
		query.Del("start-after")
		r.URL.RawQuery = query.Encode()
	})
	checkRanges(t, a)
}
