// Package zone has the rules about where nodes are. It is pure.
//
// A zone is whatever may fail as a whole, such as a data centre or a region. Each node is told its own, and may have none.
package zone

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Env names the zone of a node or a client.
const Env = "DRIFTPROOF_ZONE"

// These are the names that a Kubernetes label can hold.
var validName = regexp.MustCompile(`^([a-z0-9][a-z0-9._-]{0,62})?$`)

// Parse returns a zone's name as nodes compare it: in lower case, with no space around it. An empty name means none.
func Parse(text string) (string, error) {
	name := strings.ToLower(strings.TrimSpace(text))
	if !validName.MatchString(name) {
		return "", fmt.Errorf("%.80q is not a zone's name, such as eu-west-1a: use up to 63 letters, digits, dots, hyphens and underscores, and begin with a letter or a digit", text)
	}
	return name, nil
}

const maxPreferred = 16

// ParseList is Parse for the zones in which the leader should be.
func ParseList(texts []string) (names []string, _ error) {
	if len(texts) > maxPreferred {
		return nil, fmt.Errorf("at most %d zones can be preferred, not %d", maxPreferred, len(texts))
	}
	for _, text := range texts {
		name, err := Parse(text)
		if err != nil {
			return nil, err
		} else if name == "" || slices.Contains(names, name) {
			return nil, fmt.Errorf("the zone %q is empty or named twice", name)
		}
		names = append(names, name)
	}
	return names, nil
}

// Rank returns a zone's place among the preferred ones, from 0. All others share the place after the last.
func Rank(name string, preferred []string) int {
	if i := slices.Index(preferred, name); i >= 0 {
		return i
	}
	return len(preferred)
}
