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
		body, cache, verdict, secondIsDone := builder.AppendStored(nil), NewCache(), &pb.Verdict{}, make(chan struct{})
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
