package fault

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	mathrand "math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newInjector(t *testing.T, o Options) (*Control, *Injector) {
	path := filepath.Join(t.TempDir(), "faults")
	control := must(CreateControl(path, o))
	t.Cleanup(func() {
		control.SetNetwork(Network{})
		_ = control.Close()
	})
	return control, must(Open(path))
}

// pair returns the two ends of a connection. Only the first is under the control.
func pair(t *testing.T) (control *Control, near, far net.Conn) {
	control, inj := newInjector(t, Options{})
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	near, far = must(inj.Dial(t.Context(), new(net.Dialer), l.Addr().String(), Servers)), must(l.Accept())
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	return control, near, far
}

func wantSilence(t *testing.T, c net.Conn) {
	t.Helper()
	_ = c.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
	if n, err := c.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read %d bytes, %v; want silence", n, err)
	}
	_ = c.SetReadDeadline(time.Time{})
}

func wantText(t *testing.T, c net.Conn, want string) {
	t.Helper()
	got := make([]byte, len(want))
	if _, err := io.ReadFull(c, got); err != nil || string(got) != want {
		t.Fatalf("read %q, %v; want %q", got, err, want)
	}
}

func TestNilInjectorWrapsNothing(t *testing.T) {
	t.Setenv(Env, "")
	c, _ := net.Pipe()
	if inj := must(FromEnv()); inj != nil || inj.Conn(c, Servers) != c || inj.FS(nil) != nil {
		t.Fatal("something was wrapped")
	}
}

func TestOpenRefusesOtherFiles(t *testing.T) {
	for _, size := range []int{0, 4096} {
		path := filepath.Join(t.TempDir(), "other")
		_ = os.WriteFile(path, make([]byte, size), 0o600)
		if _, err := Open(path); !errors.Is(err, errNotControl) {
			t.Errorf("%d bytes: %v", size, err)
		}
	}
}

func TestPartitionHoldsBytesAndClose(t *testing.T) {
	control, near, far := pair(t)
	control.SetNetwork(Network{CutOut: Anyone, CutIn: Anyone})
	must(far.Write([]byte("in")))
	must(near.Write([]byte("out")))
	wantSilence(t, near)
	_ = near.SetReadDeadline(time.Time{})
	control.SetNetwork(Network{CutOut: Servers, CutIn: Clients})
	wantText(t, near, "in")

	blocked := make(chan error)
	go func() { _, err := near.Read(make([]byte, 1)); blocked <- err }()
	wantSilence(t, far)
	_ = near.Close()
	if err := <-blocked; !errors.Is(err, net.ErrClosed) {
		t.Fatalf("a read in progress ended with %v", err)
	}
	wantSilence(t, far)
	control.SetNetwork(Network{})
	if got := must(io.ReadAll(far)); string(got) != "out" {
		t.Fatalf("after healing, read %q", got)
	}
}

func TestPartitionHidesTheFarCloseFromAReadInProgress(t *testing.T) {
	control, near, far := pair(t)
	ended := make(chan error, 1)
	go func() { _, err := near.Read(make([]byte, 1)); ended <- err }()
	wantSilence(t, far)
	control.SetNetwork(Network{CutIn: Servers})
	_ = far.Close()
	select {
	case err := <-ended:
		t.Fatalf("the read ended with %v", err)
	case <-time.After(50 * time.Millisecond):
	}
	control.SetNetwork(Network{})
	if err := <-ended; !errors.Is(err, io.EOF) {
		t.Fatal(err)
	}
}

func TestPartitionBlocksAFloodAndADial(t *testing.T) {
	control, near, _ := pair(t)
	control.SetNetwork(Network{CutOut: Servers})
	must(near.Write(make([]byte, window)))
	_ = near.SetWriteDeadline(time.Now().Add(50 * time.Millisecond))
	if _, err := near.Write([]byte("more")); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("write: %v", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := near.(*conn).inj.Dial(ctx, new(net.Dialer), near.RemoteAddr().String(), Servers); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("dial: %v", err)
	}
}

func TestOneSideDoesNotCutAStranger(t *testing.T) {
	control, near, far := pair(t)
	Identify(near, Anyone)
	control.SetNetwork(Network{CutOut: Clients})
	must(near.Write([]byte("hello")))
	wantText(t, far, "hello")
	Identify(near, Clients)
	must(near.Write([]byte("welcome")))
	wantSilence(t, far)
}

// If the 2,000 writes were delayed one after another, this would outlast any test timeout.
func TestDelayOverlaps(t *testing.T) {
	const delay, writes = 300 * time.Millisecond, 2000
	control, near, far := pair(t)
	control.SetNetwork(Network{Delay: delay})
	go func() { _, _ = io.Copy(far, far) }()
	start := time.Now()
	go func() {
		for range writes {
			_, _ = near.Write(make([]byte, 8<<10))
		}
	}()
	must(near.Read(make([]byte, 1)))
	if took := time.Since(start); took < 2*delay {
		t.Errorf("the round trip took %v", took)
	}
	must(io.CopyN(io.Discard, near, writes*8<<10-1))
}

func TestStreamSurvivesChangingFaults(t *testing.T) {
	control, near, far := pair(t)
	sent := make([]byte, 24<<20)
	must(rand.Read(sent))
	go func() { _, _ = io.Copy(far, far) }()
	go func() {
		for rest := sent; len(rest) > 0; {
			n, _ := near.Write(rest[:min(len(rest), 1+mathrand.IntN(20_000))])
			rest = rest[n:]
		}
	}()
	echoed := make(chan []byte)
	go func() { echoed <- must(io.ReadAll(io.LimitReader(near, int64(len(sent))))) }()
	for {
		select {
		case got := <-echoed:
			if !bytes.Equal(got, sent) {
				t.Fatal("the stream was changed")
			}
			return
		case <-time.After(time.Millisecond):
			control.SetNetwork(Network{CutOut: Side(mathrand.IntN(3)), CutIn: Side(mathrand.IntN(3)), Delay: time.Duration(mathrand.IntN(2)) * time.Millisecond})
		}
	}
}
