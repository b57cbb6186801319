package version

import (
	"os"
	"strings"
	"testing"
)

func TestThePackagesAndTheChangelogHaveTheReleasesNumber(t *testing.T) {
	for file, want := range map[string]string{
		"CHANGELOG.md":                    "\n## " + number,
		"clients/java/pom.xml":            "\n  <version>" + number + "<",
		"clients/python/pyproject.toml":   "\nversion = \"" + number + `"`,
		"clients/typescript/package.json": `"version": "` + number + `"`,
		"examples/java/pom.xml":           "<version>" + number + "<",
	} {
		if text, err := os.ReadFile("../../" + file); err != nil || !strings.Contains(string(text), want) {
			t.Errorf("%s lacks %q (%v)", file, want, err)
		}
	}
}
