package backup

import (
	"io"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/run"
)

func TestARunThatComesOutOtherwiseASecondTimeIsRefused(t *testing.T) {
	for _, flip := range []wire.Seq{0, 2} {
		fault := flip
		_, err := writeTwice(io.Discard, func(dst io.Writer) (run.Info, error) {
			spans := &spanList{spans: []run.Span{{First: 1 ^ fault, End: 9, LastIndex: 2}}}
			fault = 0
			return run.Write(t.Context(), dst, run.Contents{Header: run.Header{Extent: run.Extent{After: 1, Through: 2}}, Spans: spans,
				Ended: func(func(wire.Range, error) bool) {}})
		})
		if (err != nil) != (flip != 0) {
			t.Errorf("with the fault %d it gave %v", flip, err)
		}
	}
}
