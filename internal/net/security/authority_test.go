package security

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAReplacementThatFailsHalfwayLeavesTheOldCA(t *testing.T) {
	dir := t.TempDir()
	old, keyFile := must(NewAuthority(dir, "c", epoch)), filepath.Join(dir, caKeyFile)
	key, ca := must(os.ReadFile(keyFile)), old
	for range 2 {
		must(ca.Replace(epoch))
		check(t, WriteFile(keyFile, key)) // as if the new key had never been written
		if ca = must(LoadAuthority(dir)); !ca.cert.Equal(old.cert) {
			t.Fatal("another CA was loaded")
		}
	}
}
