package run

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// A run that is merged across an upgrade has events of both kinds side by side.
func TestFingerprintsAreKeptAmongEventsThatHaveNone(t *testing.T) {
	list, ended := sample(3000)
	for i, p := range list {
		if len(p.events) > 0 && i%5000 > 2000 && i%7 != 0 {
			p.events[0].Batch = wire.Fingerprint{Save: uint64(i%3) << 40, Sum: uint32(i/2+1) * 2654435761}
		}
	}
	file, info := write(t, list, ended)
	got, _, err := read(file, info)
	if err != nil || len(got) != len(list) {
		t.Fatalf("read %d of %d pieces: %v", len(got), len(list), err)
	}
	for i := range got {
		if !reflect.DeepEqual(got[i].Span, list[i].Span) || len(got[i].events) > 0 && got[i].events[0].Batch != list[i].events[0].Batch {
			t.Fatalf("read %+v in the place of %+v", got[i], list[i])
		}
	}

	list[2001].events[0].Batch.Sum++
	want := Contents{Header: sampleHeader, Spans: &pieces{list: list}, Ended: each(ended)}
	if err := must(Open(info, bytes.NewReader(file))).Check(t.Context(), bytes.NewReader(file), want); !errors.Is(err, ErrDiffers) {
		t.Errorf("a run with a wrong fingerprint gave %v", err)
	}
}
