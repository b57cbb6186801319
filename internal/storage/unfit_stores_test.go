package storage

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

func placesAt(t *testing.T, bucket archive.Bucket, c clock.Clock) *archiver.Places {
	places, err := archiver.NewPlaces(archiver.PlacesConfig{Setting: "s3://bucket", Bucket: bucket, FS: newMem(1), Clock: c})
	must(t, err)
	return places
}

func TestAListingIsAProblemOnlyWhileItGetsNoAnswer(t *testing.T) {
	store, asked, answer, now := newFakeS3(), make(chan struct{}), make(chan struct{}), new(clock.Manual)
	places := placesAt(t, bucketBehind(t, func(*http.Request) *fakeS3 {
		asked <- struct{}{}
		<-answer
		return store
	}), now)
	ended := make(chan error)
	go func() {
		_, err := archiver.New(archiver.Config{Places: places}).List(context.Background())
		ended <- err
	}()
	for _, hangs := range []bool{true, false} { // for the objects, and then for their versions
		<-asked
		if now.Advance(15 * time.Second); hangs {
			now.Advance(10 * time.Second)
		}
		if problem := places.Problem(); strings.Contains(problem, "has not answered a listing") != hangs {
			t.Errorf("hanging: %v, the problem is %q", hangs, problem)
		}
		answer <- struct{}{}
	}
	must(t, <-ended)
	if now.Advance(time.Minute); places.Problem() != "" {
		t.Errorf("afterward the problem is %q", places.Problem())
	}
}

func TestAnOperatorCannotNameAStoreThatWouldTakeNoRun(t *testing.T) {
	for _, c := range []struct {
		refusesCopies        int
		listsByPrefix, takes bool
	}{{0, false, true}, {http.StatusNotImplemented, true, true}, {http.StatusNotImplemented, false, false}} {
		store := newFakeS3()
		store.refusesCopies, store.listsByPrefix = c.refusesCopies, c.listsByPrefix
		claimer := archiver.Claimer{Places: placesAt(t, bucketBehind(t, func(*http.Request) *fakeS3 { return store }), hurried{})}
		_, err := claimer.Claim(t.Context(), archiver.Offer{Address: "s3://bucket", MayMakeFolder: true, Enough: func([]uint64) bool { return true }})
		marks := 2
		if !c.takes {
			marks = 0
		}
		if (err == nil) != c.takes || err != nil && !strings.Contains(err.Error(), "UploadPartCopy") || len(store.objects) != marks || len(store.uploads) > 0 {
			t.Errorf("%+v gave %v, and left %d objects and %d uploads", c, err, len(store.objects), len(store.uploads))
		}
	}
}
