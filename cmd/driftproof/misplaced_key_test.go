package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/net/security"
)

func TestAKeyInTheWrongPlaceIsNotRepeated(t *testing.T) {
	s := newShell(t)
	key, _ := security.NewKey("harbor")
	private := "-----BEGIN PRIVATE KEY-----\n" + key[3:] + "\n-----END PRIVATE KEY-----\n"
	config := func(text string) string {
		path := filepath.Join(t.TempDir(), "node.toml")
		s.equal(os.WriteFile(path, []byte(text), 0o600), nil)
		return path
	}
	for _, c := range []struct {
		env  string
		args []string
		says string
	}{
		{"DRIFTPROOF_KEY_FILE=" + key, []string{"status"}, "DRIFTPROOF_KEY_FILE holds an API key"},
		{"DRIFTPROOF_TIMEOUT=" + key, []string{"status"}, "DRIFTPROOF_TIMEOUT holds an API key"},
		{"DRIFTPROOF_CLOCK=" + key, []string{"status"}, "DRIFTPROOF_CLOCK holds an API key"},
		{"DRIFTPROOF_FAULTS=" + key, []string{"server"}, "DRIFTPROOF_FAULTS holds an API key"},
		{"DRIFTPROOF_TLS_KEY=" + private, []string{"server"}, "DRIFTPROOF_TLS_KEY holds a private key"},
		{"", []string{"status", "--key-file", key}, "argument 3 holds an API key"},
		{"", []string{"--zone=" + key, "status"}, "argument 1 holds an API key"},
		{"", []string{"key", "revoke", key}, "argument 3 holds an API key"},
		{"", []string{"run", "dock", "--", "DRIFTPROOF_KEY=" + key, "true"}, "argument 4 holds an API key"},
		{"", []string{"server", "--config", config(`outage_keys = ["` + key + `"]`)}, "outage_keys holds an API key"},
		{"", []string{"server", "--config", config(`tls_key = """` + private + `"""`)}, "tls_key holds a private key"},
		{"", []string{"server", "--config", config(key + " = 1")}, "holds an API key"},
		{"", []string{"server", "--config", config("tls_key = " + key)}, "node.toml:1"},
		{"", []string{"server", "--config", config(key + "\n")}, "node.toml:1"},
	} {
		command := s.with(c.env).pipe("", c.args...)
		if command.exits(2, c.says); strings.Contains(strings.ToLower(command.stderr.String()), strings.ToLower(key[3:29])) {
			t.Errorf("the key was repeated with %q", c.says)
		}
	}
}

func TestTheCommandUnderRunMayBeGivenAKey(t *testing.T) {
	s, _ := newCluster(t, 1)
	key, _ := security.NewKey("harbor")
	s.equal(s.ok("run", "dock", "--", "echo", key), key+"\n")
}

func TestVariablesMayEndInALineFeed(t *testing.T) {
	s, c := newCluster(t, 1)
	s.with("DRIFTPROOF_ADDR="+c.Addrs()[0]+"\r\n", "DRIFTPROOF_TIMEOUT=30s\n", "DRIFTPROOF_TLS=false\r", "DRIFTPROOF_KEY_FILE=\n").ok("shards")
}
