package zone

import (
	"strings"
	"testing"
)

func TestParse(t *testing.T) {
	for text, want := range map[string]string{"": "", " ": "", "eu-west-1a": "eu-west-1a", " EU_West.1\n": "eu_west.1", "2": "2"} {
		if got, err := Parse(text); got != want || err != nil {
			t.Errorf("Parse(%q) = %q, %v; want %q", text, got, err, want)
		}
	}
	for _, text := range []string{"a b", "a,b", "-a", "a\nb", "zürich", "<b>", strings.Repeat("a", 64)} {
		if got, err := Parse(text); err == nil {
			t.Errorf("Parse(%q) = %q, and no error", text, got)
		}
	}
}

// nodesIn takes a letter for each node's zone, or ? for none.
func nodesIn(letters string) (zones []string) {
	for _, z := range letters {
		zones = append(zones, strings.Trim(string(z), "?"))
	}
	return zones
}

func TestNeeded(t *testing.T) {
	for group, want := range map[string]string{"abc": "", "aabbc": "", "???": "", "a??": "", "a": "a", "aba": "a", "aa?": "a", "ba": "ab", "abca": "a", "aaabc": "a"} {
		if got := strings.Join(Needed(nodesIn(group)), ""); got != want {
			t.Errorf("%s needs %q, not %q", group, got, want)
		}
	}
}

func TestAChangeMayNotNeedMoreZones(t *testing.T) {
	for _, c := range []struct{ servers, before, after, want string }{
		{"", "abc", "abca", ""}, {"", "abca", "abcab", ""}, {"", "abca", "abcaa", "a"}, {"", "abca", "bca", ""}, {"", "abca", "aca", "a"},
		{"", "abc", "aba", "a"}, {"", "abc", "ab", "ab"}, {"", "aabbc", "abbc", "b"}, {"", "aab", "abb", ""}, {"", "aabb", "abb", ""},
		{"", "aaa", "aa", ""}, {"", "a", "ab", ""}, {"", "???", "??", ""},
		{"abc", "", "abc", ""}, {"abc", "", "aab", "a"}, {"abc", "abc", "abb", "b"}, {"abc", "aab", "abb", ""},
		{"aaa", "", "aaa", ""}, {"aaa", "", "bbb", "b"}, {"abc", "", "???", ""},
	} {
		got := WorseForServers(nodesIn(c.before), nodesIn(c.after), nil)
		if c.servers != "" {
			got = WorseForSet(nodesIn(c.servers), nodesIn(c.before), nodesIn(c.after))
		}
		if strings.Join(got, "") != c.want {
			t.Errorf("%+v gives %q", c, got)
		}
	}
}

func TestTheServersMayNotNeedAnotherZoneThanTheSets(t *testing.T) {
	for _, c := range []struct{ before, after, sets, want string }{
		{"aab", "abb", "a", "b"}, {"aabb", "abb", "a", "b"}, {"aab", "aabb", "a", ""}, {"abb", "aab", "a", ""}, {"abc", "aab", "a", "a"},
	} {
		if got := WorseForServers(nodesIn(c.before), nodesIn(c.after), nodesIn(c.sets)); strings.Join(got, "") != c.want {
			t.Errorf("%+v gives %q", c, got)
		}
	}
}
