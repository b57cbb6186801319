package backup

import (
	"bytes"
	"io"
	"testing"

	"github.com/driftproof/driftproof/internal/storage/run"
)

func TestASignOfProgressReachesTheCallerAtOnce(t *testing.T) {
	var stream bytes.Buffer
	w, err := NewWriter(&stream, Manifest{})
	must(t, err)
	must(t, w.Run(0, func(dst io.Writer) (run.Info, error) {
		for range 2 {
			before := stream.Len()
			if _, err := dst.Write(nil); err != nil || stream.Len() == before {
				t.Errorf("nothing was sent (%v)", err)
			}
		}
		_, err := dst.Write([]byte{1})
		return run.Info{Extent: run.Extent{After: 1, Through: 2}, Bytes: 1}, err
	}))
	must(t, w.Finish())
	_, err = Check(&stream)
	must(t, err)
}
