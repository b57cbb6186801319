package scenario

import (
	"os"
	"regexp"
	"testing"
)

// The example shows keys that do not go together, so it is only decoded.
func TestTheManualsExampleHasNoUnknownKey(t *testing.T) {
	page, err := os.ReadFile("../../../../docs/internals/driftlab.md")
	if err != nil {
		t.Fatal(err)
	}
	example := regexp.MustCompile("(?s)```toml\n(.*?)```").FindSubmatch(page)[1]
	if s, err := decode(example, true); err != nil || s.Name != "example" {
		t.Fatalf("%+v: %v", s, err)
	}
}
