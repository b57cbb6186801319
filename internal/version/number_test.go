package version

import (
	"encoding/json"
	"os"
	"reflect"
	"strings"
	"testing"
)

func TestThePackagesAndTheChangelogHaveTheReleasesNumber(t *testing.T) {
	for file, want := range map[string]string{
		"CHANGELOG.md":                    "\n## " + number,
		"clients/java/pom.xml":            "\n  <version>" + number + "<",
		"clients/python/pyproject.toml":   "\nversion = \"" + number + `"`,
		"clients/typescript/package.json": `"version": "` + number + `"`,
		"package.json":                    `"version": "` + number + `"`,
		"examples/java/pom.xml":           "<version>" + number + "<",
	} {
		if text, err := os.ReadFile("../../" + file); err != nil || !strings.Contains(string(text), want) {
			t.Errorf("%s lacks %q (%v)", file, want, err)
		}
	}
}

func TestAnInstallFromAGitURLHasTheTypeScriptClientsDependencies(t *testing.T) {
	var needs [2]struct{ Engines, Dependencies map[string]string }
	for i, file := range []string{"package.json", "clients/typescript/package.json"} {
		text, err := os.ReadFile("../../" + file)
		if err == nil {
			err = json.Unmarshal(text, &needs[i])
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if !reflect.DeepEqual(needs[0], needs[1]) {
		t.Errorf("package.json needs %v, but the client needs %v", needs[0], needs[1])
	}
}
