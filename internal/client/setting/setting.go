// Package setting takes settings as people save them, and keeps a key that was put into the wrong one out of every message.
// The other clients have the same rules.
package setting

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode"
)

var apiKey = regexp.MustCompile(`dp_[A-Z2-7]{26}`)

// Trim drops what an editor or a shell leaves around a value: white space, line ends and a byte order mark.
func Trim(value string) string {
	return strings.TrimFunc(value, func(r rune) bool { return unicode.IsSpace(r) || r == '\uFEFF' })
}

// CheckKey refuses what cannot be a key, so that the content of a wrong file is sent to no door.
func CheckKey(key string) error {
	if strings.ContainsFunc(key, func(r rune) bool { return r < '!' || r > '~' }) {
		return errors.New("the key holds a space, or a character that is not printable ASCII: its file must have the key alone, in UTF-8")
	}
	return nil
}

// RefuseKey returns an error if the value of the named setting has a key in it. It must be called before the value is used,
// since other errors repeat the value, and some settings are sent to name servers or shown in the cluster's status.
func RefuseKey(name, value string) error {
	switch {
	case apiKey.MatchString(value):
		return fmt.Errorf("%s holds an API key, which belongs in DRIFTPROOF_KEY, or in the file that DRIFTPROOF_KEY_FILE names", name)
	case strings.Contains(value, "PRIVATE KEY-----"):
		return fmt.Errorf("%s holds a private key, which belongs in a file", name)
	}
	return nil
}
