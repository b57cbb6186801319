package archive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// farObject takes a second for each request.
type farObject struct {
	data     []byte
	requests atomic.Int32
	failing  atomic.Bool
}

func newFarObject(chunks int) (*farObject, io.ReaderAt) {
	o := &farObject{data: make([]byte, chunks*chunkSize-7)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(o.data)
	return o, Bulk(context.Background(), int64(len(o.data)), func(context.Context) io.ReaderAt { return o })
}

func (o *farObject) ReadAt(b []byte, offset int64) (int, error) {
	o.requests.Add(1)
	if time.Sleep(time.Second); o.failing.Load() {
		return 0, errors.New("the store is down")
	}
	return bytes.NewReader(o.data).ReadAt(b, offset)
}

func TestAJobFetchesEachChunkOnceAndManyAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blocks, index, piece = 60, 4, chunkSize / 4
		o, r := newFarObject(blocks + index)
		began := time.Now()
		for at := int64(0); at < blocks*chunkSize; at += piece {
			for offset, size := range map[int64]int64{at: piece, blocks*chunkSize + at*index/blocks: 100} {
				got := make([]byte, size)
				if _, err := r.ReadAt(got, offset); err != nil || !bytes.Equal(got, o.data[offset:][:size]) {
					t.Fatalf("at %d it read other bytes: %v", offset, err)
				}
			}
		}
		rounds := time.Since(began) / time.Second
		if time.Sleep(time.Minute); rounds > 15 || o.requests.Load() > blocks+index+2 || len(r.(*bulk).chunks) > 2*chunksAhead+stretchesAtOnce {
			t.Errorf("it made %d requests in %d rounds, and keeps %d chunks", o.requests.Load(), rounds, len(r.(*bulk).chunks))
		}
	})
}

func TestAJobThatSkipsFetchesNothingAheadAndAsksAgainAfterAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, r := newFarObject(6)
		for _, chunk := range []int64{0, 2, 4} {
			o.failing.Store(true)
			if _, err := r.ReadAt(make([]byte, 9), chunk*chunkSize); err == nil {
				t.Error("it read from a store that is down")
			}
			o.failing.Store(false)
			if _, err := r.ReadAt(make([]byte, 9), chunk*chunkSize); err != nil {
				t.Error(err)
			}
		}
		if o.requests.Load() != 6 {
			t.Errorf("it made %d requests", o.requests.Load())
		}
	})
}
