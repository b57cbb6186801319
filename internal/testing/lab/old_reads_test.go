package lab

import (
	"flag"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/testing/lab/past"
)

var (
	pastAge     = flag.Duration("past", 48*time.Hour, "the age of the past in TestOldHistoryIsReadWithFewRequests")
	bucketDelay = flag.Duration("bucket-delay", time.Millisecond, "how long each of its requests takes")
)

// With -v, -past 8760h and -bucket-delay 20ms, this gives the times in docs/reference/performance.md. It judges only the requests.
func TestOldHistoryIsReadWithFewRequests(t *testing.T) {
	t.Parallel()
	s := load(t, "a-year-old.toml", "cluster.servers=1", "fault=[]", "history.past="+pastAge.String(), "history.retention=0s", "history.bucket_delay="+bucketDelay.String())
	h, made := startServers(t, s), past.New(s)
	// measure fails if the median of some reads makes more requests than so many. The node's own work makes a few too.
	measure := func(what string, mostRequests int64, read func(random *rand.Rand, first func())) {
		var firsts, times []time.Duration
		var requests, bytes []int64
		random := rand.New(rand.NewPCG(1, 2))
		for range 7 {
			for last := int64(-1); last != h.bucket.Gets().Count; time.Sleep(5 * *bucketDelay) {
				last = h.bucket.Gets().Count
			}
			began, before := time.Now(), h.bucket.Gets()
			read(random, func() { firsts = append(firsts, time.Since(began).Round(time.Millisecond)) })
			after := h.bucket.Gets()
			times, requests, bytes = append(times, time.Since(began).Round(time.Millisecond)), append(requests, after.Count-before.Count), append(bytes, after.Bytes-before.Bytes)
		}
		t.Logf("%s: the first event after %v, all after %v, with %d requests for %d bytes", what, firsts, times, requests, bytes)
		if slices.Sort(requests); requests[len(requests)/2] > mostRequests {
			t.Errorf("%s made %d requests", what, requests)
		}
	}
	depot, err := h.client.Describe(t.Context(), "past/3")
	must(t, err)
	runs := int(depot.Next - 1) // it has one event in each
	day := min(int(float64(runs)*24/pastAge.Hours()), runs/2)
	locators := int64(len(slices.DeleteFunc(keysOf(h), func(key string) bool { return !strings.Contains(key, ".head-") })))
	t.Logf("%d runs, %d in a day, and %d locators", runs, day, locators)

	measure("a parcel", 2*locators+3*8+8, func(random *rand.Rand, first func()) {
		parcel := random.IntN(made.Parcels())
		var events []driftproof.Event
		for page, err := range h.client.Feed(t.Context(), driftproof.FeedOptions{Subject: past.Subject(parcel)}) {
			must(t, err)
			events = append(events, page.Events...)
		}
		first()
		must(t, made.Check(parcel, events, 0))
	})
	read := func(stream string, o driftproof.ReadOptions, from, events int, first func()) (last driftproof.Event) {
		count := 0
		for e, err := range h.client.Read(t.Context(), stream, o) {
			if must(t, err); int(e.Seq) != from+count {
				t.Fatalf("number %d of %s came in place of %d", e.Seq, stream, from+count)
			} else if last, count = e, count+1; count == 1 {
				first()
			}
			if count == events {
				break
			}
		}
		if count != events {
			t.Fatalf("%s gave %d events of %d", stream, count, events)
		}
		return last
	}
	depotOf := func(random *rand.Rand) string { return "past/" + string(rune('0'+random.IntN(8))) }
	// The server has gone on with the next pages when the reader stops.
	measure("a day of a stream", 2*locators+3*int64(day+512), func(random *rand.Rand, first func()) {
		from := 1 + random.IntN(runs-day)
		read(depotOf(random), driftproof.ReadOptions{From: driftproof.Seq(from)}, from, day, first)
	})
	oldest := read("past/0", driftproof.ReadOptions{From: 1}, 1, 1, func() {}).Time
	measure("a stream from a time", 2*locators+3*(8+512), func(random *rand.Rand, first func()) {
		from := 2 + random.IntN(runs-1)
		since := oldest.Add(time.Duration(float64(*pastAge) * (float64(from) - 1.5) / float64(runs)))
		read(depotOf(random), driftproof.ReadOptions{Since: since}, from, 1, first)
	})
	measure("a parcel in one stream", 6*locators+int64(runs)/500+48, func(random *rand.Rand, first func()) {
		period := random.IntN(runs)
		for e, err := range h.client.Read(t.Context(), "past/7", driftproof.ReadOptions{Subject: past.Subject(period)}) {
			if must(t, err); int(e.Seq) != period+1 {
				t.Fatalf("parcel %d has number %d", period, e.Seq)
			}
			first()
			period = -1
		}
		if period >= 0 {
			t.Fatalf("parcel %d was not found", period)
		}
	})
}

func keysOf(h *host) (keys []string) {
	for key := range h.bucket.Objects() {
		keys = append(keys, key)
	}
	return keys
}
