package window

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// A reader that fetches a bundle gives up its turn meanwhile. One that waited for it would hold the turn that it needs to go on.
func TestNoReaderWaitsForAnothersFetch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var builder wire.BundleBuilder
		builder.Add(&wire.Append{Token: 1, Seq: 1, Count: 1}, wire.AppendEvent(nil, []byte("scan")))
		body, cache, verdict, secondIsDone := builder.AppendStored(nil), NewCache(1), &pb.Verdict{}, make(chan struct{})
		read := func(wait func()) {
			b, err := cache.Hold(verdict, func(*pb.Verdict, *[]byte) ([]byte, error) { return nil, errors.New("not on this disk") },
				func(*pb.Verdict, *[]byte) ([]byte, error) {
					wait()
					return body, nil
				})
			if err != nil {
				t.Error(err)
				return
			}
			defer b.Release()
			if want := len(wire.AppendEvent(nil, []byte("scan"))); b.EventBytes() != want {
				t.Errorf("the bundle has %d bytes of events, want %d", b.EventBytes(), want)
			}
		}
		go read(func() { <-secondIsDone })
		synctest.Wait()
		read(func() {})
		close(secondIsDone)
	})
}

func TestManySharesUnpackAWholeWindowOnceAndThenLetItGo(t *testing.T) {
	var builder wire.BundleBuilder
	event := wire.AppendEvent(nil, make([]byte, 1<<20-8))
	builder.Add(&wire.Append{Token: 1, Seq: 1, Count: 1}, event)
	body, cache, verdicts, loads := builder.AppendStored(nil), NewCache(8), make([]pb.Verdict, 300), 0
	load := func(*pb.Verdict, *[]byte) ([]byte, error) {
		loads++
		return body, nil
	}
	cache.MakeRoom(32)
	for range 2 * idleAges {
		for i := range verdicts {
			b, err := cache.Hold(&verdicts[i], load, load)
			if err != nil {
				t.Fatal(err)
			}
			b.Release()
		}
		cache.Age()
	}
	if loads != len(verdicts) {
		t.Errorf("%d bundles were unpacked %d times", len(verdicts), loads)
	}
	for range idleAges {
		cache.Age()
	}
	if cache.bytes > cacheBytes {
		t.Errorf("an idle cache holds %d bytes", cache.bytes)
	}
}

func TestASizeClassHoldsEverySizeInIt(t *testing.T) {
	sizes := map[int]int{}
	for size := range 5000 {
		class, rounded := sizeClass(size)
		if known, ok := sizes[class]; rounded < size || 4*rounded > 5*size || ok && known != rounded {
			t.Fatalf("%d is in class %d of %d bytes", size, class, rounded)
		}
		sizes[class] = rounded
	}
}

func TestFollowersThatAreBehindUnpackTheirBundlesOnce(t *testing.T) {
	var builder wire.BundleBuilder
	builder.Add(&wire.Append{Token: 1, Seq: 1, Count: 1}, wire.AppendEvent(nil, make([]byte, 60<<10)))
	body, cache, verdicts, loads := builder.AppendStored(nil), NewCache(8), make([]pb.Verdict, 1000), 0
	load := func(*pb.Verdict, *[]byte) ([]byte, error) {
		loads++
		return body, nil
	}
	for range 3 {
		cache.MakeRoomBehind(len(verdicts))
		for i := range verdicts {
			b, err := cache.Hold(&verdicts[i], load, load)
			if err != nil {
				t.Fatal(err)
			}
			b.Release()
		}
	}
	for range 10 {
		cache.Age()
	}
	if loads != len(verdicts) || cache.room != cacheBytes {
		t.Errorf("%d bundles were unpacked %d times, and the cache keeps room for %d bytes", len(verdicts), loads, cache.room)
	}
}
