package backup

import (
	"io"
	"testing"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

// Whatever the files beside a backup hold, a floor that is accepted fits a token, and survives being recorded again.
func FuzzRestoreRecord(f *testing.F) {
	f.Add("1799295941298488\r\n", "v1 floor 1799295941298488 at 5 boot \"a-b\"\n")
	f.Fuzz(func(t *testing.T, note, record string) {
		folder := disk.NewMem(nil)
		for name, text := range map[string]string{NoteFile: note, noteTimeFile: record} {
			must(t, disk.Replace(folder, name, func(w io.Writer) error { _, err := io.WriteString(w, text); return err }))
		}
		r, err := ReadNote(folder)
		if err != nil {
			return
		}
		must(t, WriteNote(folder, r))
		if again, err := ReadNote(folder); err != nil || again != r || r.Floor >= 1<<53 {
			t.Fatalf("%+v came back as %+v: %v", r, again, err)
		}
	})
}
