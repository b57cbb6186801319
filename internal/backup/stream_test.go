package backup

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"maps"
	"os"
	"slices"
	"testing"
)

func TestARelayFindsWhatOpenFinds(t *testing.T) {
	var backups [][]byte
	for _, name := range []string{"v1", "v2"} {
		data, err := os.ReadFile("../testing/operations/testdata/" + name + ".backup")
		must(t, err)
		backups = append(backups, data)
	}
	for _, runs := range [][]string{{"(1-4) 5-20", "21-40"}, {"(1-30)", "31-40"}, {"(1-4) 7-20", "31-40", ""}} {
		data, err := io.ReadAll(withRuns(t, version, runs))
		must(t, err)
		backups = append(backups, data)
	}
	var holes, freed int
	for i, data := range backups {
		want, err := Open(t.Context(), bytes.NewReader(data))
		must(t, err)
		holes, freed = holes+len(want.Holes), freed+len(want.Freed)
		for _, verdict := range []error{nil, errors.New("refused")} {
			var out bytes.Buffer
			_, err := Relay(&out, bytes.NewReader(data), nil, func(got *Backup) error {
				if !slices.Equal(got.Holes, want.Holes) || !maps.Equal(got.Freed, want.Freed) {
					t.Errorf("backup %d: found %v and %v, not %v and %v", i, got.Holes, got.Freed, want.Holes, want.Freed)
				}
				return verdict
			})
			if !errors.Is(err, verdict) || verdict == nil && !bytes.Equal(out.Bytes(), data) {
				t.Errorf("backup %d: relayed %d of %d bytes, and gave %v", i, out.Len(), len(data), err)
			} else if _, err := Check(&out); verdict != nil && err == nil {
				t.Errorf("backup %d was refused, and its output is whole", i)
			}
		}
	}
	if holes == 0 || freed == 0 {
		t.Errorf("the backups have %d holes and %d freed streams", holes, freed)
	}
}

func TestASpoolGivesBackWhatItsFileHides(t *testing.T) {
	file, err := os.CreateTemp(t.TempDir(), "")
	must(t, err)
	s, data := spool{scratch: func() (Scratch, error) { return file, nil }}, make([]byte, spoolMemory+1<<20)
	defer s.empty()
	_, _ = rand.Read(data)
	for piece := range slices.Chunk(bytes.Clone(data), 100_003) {
		_, err := s.Write(piece)
		must(t, err)
	}
	for _, offset := range []int64{0, 7, spoolMemory - 33, int64(len(data)) - 200_001} {
		got, stored := make([]byte, 200_001), make([]byte, 200_001)
		_, err := s.ReadAt(got, offset)
		must(t, err)
		_, err = file.ReadAt(stored, offset)
		must(t, err)
		if want := data[offset:][:len(got)]; !bytes.Equal(got, want) || bytes.Equal(stored[:32], want[:32]) {
			t.Errorf("the bytes at %d are wrong, or stored in the clear", offset)
		}
	}
}
