package cli

import (
	"os"
	"path/filepath"
	"testing"
)

func FuzzConfig(f *testing.F) {
	f.Add([]byte(baseConfig + "listen = 'h:1'\ninsecure = true\nlog_level = 'warn'\ndrift = 0.2\narchive_after = '1h'\n"))
	path, model := filepath.Join(f.TempDir(), "node.toml"), newParser(new(commands)).Model
	f.Fuzz(func(t *testing.T, text []byte) {
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		_, _ = configFile(path).load(model.Node)
	})
}
