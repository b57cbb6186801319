package scenario

import (
	"os"
	"path/filepath"
	"testing"
)

func FuzzScenario(f *testing.F) {
	paths, _ := filepath.Glob("../../../../scenarios/ci/*.toml")
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(data, "fault.0.at=3s")
	}
	f.Add([]byte(minimal), "traffic.rate=10")
	f.Fuzz(func(t *testing.T, data []byte, override string) {
		s, err := Parse(data, override)
		if err != nil {
			return
		}
		if data, err = s.Marshal(); err == nil {
			_, err = Parse(data)
		}
		if err != nil {
			t.Fatalf("a valid scenario does not survive being written: %v", err)
		}
	})
}
