package replica

import (
	"bytes"
	"io"
	"log/slog"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// Whatever the file holds, a server starts, keeps a bounded number of secrets, and finds its own at the next start.
func FuzzPassSecrets(f *testing.F) {
	f.Add(append([]byte(passesHead+"\n"), datagram.NewSecret()...))
	f.Fuzz(func(t *testing.T, text []byte) {
		folder, quiet := disk.NewMem(nil), slog.New(slog.DiscardHandler)
		if err := disk.Replace(folder, passesFile, func(w io.Writer) error { _, err := w.Write(text); return err }); err != nil {
			t.Fatal(err)
		}
		own := loadPassSecrets(folder, quiet).own
		kept := loadPassSecrets(folder, quiet).all()
		if len(kept) > datagram.KeptByAServer || !slices.ContainsFunc(kept, func(s []byte) bool { return bytes.Equal(s, own) }) {
			t.Fatalf("after a start with %q, the secrets are %q", own, kept)
		}
	})
}
