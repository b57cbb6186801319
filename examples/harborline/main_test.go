package main

import (
	"os"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/local"
)

func TestMain(m *testing.M) {
	if local.IsChild() || os.Getenv(workerEnv) != "" {
		main()
		return
	}
	m.Run()
}

// The story checks the stream itself, and fails if any act turns out otherwise.
func TestStory(t *testing.T) {
	var out strings.Builder
	if err := tellStory(t.Context(), &out); err != nil {
		t.Fatalf("%v, after:\n%s", err, &out)
	}
	rest := out.String()
	for _, want := range []string{"ADA FREEZES", "Bo holds", "IS KILLED", "ADA WAKES", "is refused", "each once, in order"} {
		var found bool
		if _, rest, found = strings.Cut(rest, want); !found {
			t.Fatalf("%q is missing or out of place in:\n%s", want, &out)
		}
	}
}
