package wire

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
)

func TestConnectionsThatShareBuffersGetTheirOwnBytesAndKeepNoLargeOne(t *testing.T) {
	var pairs sync.WaitGroup
	defer pairs.Wait()
	for i := range byte(8) {
		pairs.Go(func() {
			near, far := net.Pipe()
			out, in := NewSharedOutbox(near, MaxLinkFrame), NewReader(far)
			in.Admit = func(int) error { return nil }
			random := rand.New(rand.NewPCG(uint64(i), 0))
			for round := range 100 {
				var sent [][]byte
				for range 1 + random.IntN(3) {
					sent = append(sent, bytes.Repeat([]byte{i, byte(round)}, random.IntN(1<<random.IntN(20))))
					out.SendBytes(TypeReply, 0, sent[len(sent)-1])
				}
				for _, want := range sent {
					if _, body, err := in.Next(); err != nil || !bytes.Equal(body[8:], want) {
						t.Errorf("a frame of %d bytes came as one of %d, or changed: %v", len(want), len(body), err)
						return
					}
					in.Rest()
				}
			}
			out.Close()
			if _, _, err := in.Next(); !errors.Is(err, io.EOF) {
				t.Error(err)
			}
			if in.Rest(); max(cap(in.buf), cap(out.queue), cap(out.spare)) > ownBuffer {
				t.Errorf("an idle connection keeps buffers of %d, %d and %d bytes", cap(in.buf), cap(out.queue), cap(out.spare))
			}
		})
	}
}

func TestASlowReaderOfOneLargeFrameShowsProgress(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	out := NewSharedOutbox(near, MaxFrame)
	out.SendBytes(TypeReply, 0, make([]byte, 4<<20))
	for last, reads := uint64(0), 0; reads < 8; reads++ {
		if _, err := io.ReadFull(far, make([]byte, 2*writePiece)); err != nil {
			t.Fatal(err)
		}
		now, _ := out.Progress()
		if now == last {
			t.Fatalf("it shows none after %d reads", reads)
		}
		last = now
	}
}
