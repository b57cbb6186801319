// Package zone has the rules about where nodes are. It is pure.
//
// A zone is whatever may fail as a whole, such as a data centre or a region. Each node is told its own, and may have none.
package zone

import (
	"fmt"
	"regexp"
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
