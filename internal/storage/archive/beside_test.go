//go:build integration

package archive

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

func TestS3TakesAnUploadOnlyBesideTheObjectThatWasNamed(t *testing.T) {
	bucket, err := OpenBucket(os.Getenv("DRIFTPROOF_TEST_ARCHIVE"), rand.Text())
	if err != nil {
		t.Fatal(err)
	}
	a := New(bucket, clock.System{})
	if err := errors.Join(a.Put(t.Context(), "marker", section([]byte("some text"))), a.Put(t.Context(), "empty", section(nil))); err != nil {
		t.Fatal(err)
	}
	for _, size := range []int{3, partSize + 1} {
		for beside, want := range map[string]error{"marker": nil, "empty": nil, "missing": fs.ErrNotExist} {
			name, data, got := rand.Text(), make([]byte, size), make([]byte, size)
			_, _ = rand.Read(data)
			if err := a.PutRevocable(t.Context(), name, section(data), beside, func(written string) error {
				if names, err := a.List(t.Context()); err != nil || !slices.Contains(names, written) || strings.HasSuffix(written, ".twin") && !slices.Contains(names, beside) {
					return errors.Join(fs.ErrNotExist, err)
				}
				return nil
			}); !errors.Is(err, want) {
				t.Fatalf("%d bytes beside %q gave %v", size, beside, err)
			}
			if names, err := a.List(t.Context()); err != nil || slices.Contains(names, name) != (want == nil) {
				t.Fatalf("after an upload beside %q, the bucket has %v (%v)", beside, names, err)
			} else if want == nil && (bucket.Get(t.Context(), name, got, 0) != nil || !bytes.Equal(got, data)) {
				t.Errorf("%d bytes beside %q do not read back", size, beside)
			}
		}
	}
}
