package wire

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"reflect"
	"strings"
	"testing"
	"testing/iotest"
)

func TestFramesSurviveAnySplit(t *testing.T) {
	bodies := [][]byte{{}, []byte("a"), bytes.Repeat([]byte("scan"), 100_000)}
	var stream []byte
	for i, body := range bodies {
		stream = AppendFrame(stream, Type(i+1), body)
	}
	r := NewReader(iotest.HalfReader(iotest.DataErrReader(bytes.NewReader(stream))))
	for i, want := range bodies {
		if typ, body, err := r.Next(); err != nil || typ != Type(i+1) || !bytes.Equal(body, want) {
			t.Fatalf("frame %d: type %d, %d bytes, %v", i, typ, len(body), err)
		}
	}
	if _, _, err := r.Next(); !errors.Is(err, io.EOF) {
		t.Fatalf("after the last frame: %v", err)
	}
}

func TestEveryFlippedBitAndEveryCutIsRefused(t *testing.T) {
	frame := AppendFrame(nil, TypeAppends, []byte("twelve bytes"))
	for bit := range 8 * len(frame) {
		bad := bytes.Clone(frame)
		bad[bit/8] ^= 1 << (bit % 8)
		want := ErrGarbled
		if bit < 8 {
			want = ErrVersion
		}
		if _, _, err := NewReader(bytes.NewReader(bad)).Next(); !errors.Is(err, want) {
			t.Errorf("bit %d: got %v, want %v", bit, err, want)
		}
	}
	for cut := 1; cut < len(frame); cut++ {
		if _, _, err := NewReader(bytes.NewReader(frame[:cut])).Next(); !errors.Is(err, ErrGarbled) {
			t.Errorf("cut at %d: %v", cut, err)
		}
	}
}

func sampleBundle(payload []byte) (entry, events []byte, appends []Append) {
	var b BundleBuilder
	for i := range 20 {
		a := Append{Secret: 1<<63 + Secret(i), Token: 1 << 52, Seq: Seq(i + 1), Shard: ShardID(i << 20), Count: 2, Cursor: []byte("position")[:i%9]}
		coded := AppendEvent(AppendEvent(nil, payload[i:]), nil)
		b.Add(&a, coded)
		appends, events = append(appends, a), append(events, coded...)
	}
	return b.Finish(nil, 7), events, appends
}

func TestBundlesKeepEveryByte(t *testing.T) {
	random := make([]byte, 21)
	_, _ = rand.Read(random)
	for name, payload := range map[string][]byte{"compressed": bytes.Repeat([]byte("scan "), 99), "plain": random} {
		entry, wantEvents, wantAppends := sampleBundle(payload)
		if compressed := len(entry) < len(wantEvents); compressed != (name == "compressed") {
			t.Errorf("%s: %d bytes of events made an entry of %d", name, len(wantEvents), len(entry))
		}
		StampEntry(entry, 3, -5)
		e, err := ParseEntry(entry)
		if err != nil || e.Kind != KindAppends || e.Link != 3 || e.Number != 7 || e.UnixMilli != -5 {
			t.Fatalf("%s: header %+v, %v", name, e, err)
		}
		var b Bundle
		if err := b.Parse(e.Body); err != nil || !reflect.DeepEqual(b.Appends, wantAppends) {
			t.Fatalf("%s: heads %+v, %v", name, b.Appends, err)
		}
		if events, err := b.Events([]byte("x")); err != nil || !bytes.Equal(events[1:], wantEvents) {
			t.Fatalf("%s: events differ: %v", name, err)
		}
	}
}

func TestLimits(t *testing.T) {
	mib := make([]byte, MaxEventBytes+1)
	full := mib[:MaxEventBytes]
	for name, c := range map[string]struct {
		cursor []byte
		events [][]byte
		ok     bool
	}{
		"at every limit":  {mib[:MaxCursorBytes], [][]byte{full, full, full, full}, true},
		"no events":       {nil, nil, false},
		"large event":     {nil, [][]byte{mib}, false},
		"large append":    {nil, [][]byte{full, full, full, full, {1}}, false},
		"large cursor":    {mib[:MaxCursorBytes+1], [][]byte{{}}, false},
		"too many events": {nil, make([][]byte, MaxAppendEvents+1), false},
	} {
		var coded []byte
		for _, e := range c.events {
			coded = AppendEvent(coded, e)
		}
		a := Append{Count: uint32(len(c.events)), Cursor: c.cursor}
		if client, door := CheckAppend(c.cursor, c.events), a.CheckEvents(coded); (client == nil) != c.ok || (door == nil) != c.ok {
			t.Errorf("%s: the client says %v and the door %v", name, client, door)
		}
	}
	for name, ok := range map[string]bool{"scans/é": true, strings.Repeat("a", 255): true,
		"": false, strings.Repeat("a", 256): false, "\xff": false, "scans\r": false, "\uFEFFscans": false} {
		if err := CheckName(name); (err == nil) != ok {
			t.Errorf("name %q: %v", name, err)
		}
	}
}

func TestOutboxDropsAPeerThatDoesNotRead(t *testing.T) {
	near, far := net.Pipe()
	o := NewOutbox(near, 1000)
	for range 100 {
		o.SendBytes(TypeReply, 1, make([]byte, 100))
	}
	if _, err := far.Write([]byte{0}); !errors.Is(err, io.ErrClosedPipe) {
		t.Fatalf("the connection is still open: %v", err)
	}
}

func TestOutboxWritesEverythingInOrderBeforeClosing(t *testing.T) {
	near, far := net.Pipe()
	o := NewOutbox(near, MaxFrame)
	const count = 50_000
	for i := range count {
		o.Extend(TypeAcks, Ack{Seq: Seq(i)}.AppendTo)
	}
	o.Close()
	next := Seq(0)
	for r := NewReader(far); ; {
		_, body, err := r.Next()
		if err != nil {
			if !errors.Is(err, io.EOF) || next != count {
				t.Fatalf("%v after %d acks", err, next)
			}
			return
		}
		for ; len(body) > 0; next++ {
			var ack Ack
			if ack, body, err = ParseAck(body); err != nil || ack.Seq != next {
				t.Fatalf("ack %d: %+v, %v", next, ack, err)
			}
		}
	}
}

// FuzzFrame feeds one input to every parser: as a stream of frames, and as the body of each kind.
func FuzzFrame(f *testing.F) {
	entry, _, _ := sampleBundle(bytes.Repeat([]byte("scan "), 20))
	item := AppendEvent(AppendTagged(nil, 9, &Append{Token: 1, Seq: 1, Count: 1, Size: 5, Cursor: []byte("c")}), []byte("scan"))
	for _, seed := range [][]byte{entry, item, AppendFrame(nil, TypeAppends, item), TickEntry(1)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if typ, body, err := NewReader(bytes.NewReader(data)).Next(); err == nil && !bytes.HasPrefix(data, AppendFrame(nil, typ, body)) {
			t.Fatal("a frame was read that the input does not hold")
		}
		var a, again Append
		if tag, events, _, err := ParseTagged(data, &a); err == nil && a.CheckEvents(events) == nil {
			if _, _, rest, err := ParseTagged(append(AppendTagged(nil, tag, &a), events...), &again); err != nil || len(rest) > 0 || !reflect.DeepEqual(a, again) {
				t.Fatalf("%+v came back as %+v, %v", a, again, err)
			}
		}
		var b Bundle
		if e, err := ParseEntry(data); err == nil && b.Parse(e.Body) == nil {
			if events, err := b.Events(nil); err == nil && len(events) != b.size {
				t.Fatalf("%d bytes of events, and the heads say %d", len(events), b.size)
			}
		}
		_, _, _ = ParseAck(data)
		_, _, _ = ParseNotice(data)
		_, _ = ParseTick(data)
		_, _, _ = SplitID(data)
	})
}
