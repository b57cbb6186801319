package socket

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func pair(t *testing.T) (near, far net.Conn) {
	t.Helper()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	if near, err = net.Dial("tcp", l.Addr().String()); err == nil {
		far, err = l.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	return Wrap(near), Wrap(far)
}

func TestBytesArriveWholeWhenTheSocketFills(t *testing.T) {
	near, far := pair(t)
	sent := make([]byte, 64<<20)
	_, _ = rand.Read(sent)
	rest := sent
	if w, ok := near.(NowWriter); ok {
		for n := 1; n > 0; rest = rest[n:] { // nobody reads yet, so this ends only if it never blocks
			n = w.WriteNow(rest)
		}
	}
	go func() {
		_, _ = near.Write(rest)
		_ = near.Close()
	}()
	if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("read %d of %d bytes, or other ones: %v", len(got), len(sent), err)
	}
}

func TestDeadlinesAndCloseEndAWait(t *testing.T) {
	near, far := pair(t)
	_ = near.SetReadDeadline(time.Now().Add(time.Millisecond))
	if _, err := near.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("past the deadline: %v", err)
	}
	go far.Close()
	if _, err := far.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("after Close: %v", err)
	}
}
