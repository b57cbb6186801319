package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

const baseConfig = "cluster = 'c'\nid = 1\ndir = 'data'\nmember = ['1=a:1,a:2', '2=b:1,b:2']\n"

func parseServer(t *testing.T, config string, args ...string) (serverCmd, error) {
	path := filepath.Join(t.TempDir(), "node.toml")
	if err := os.WriteFile(path, []byte(config), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("DRIFTPROOF_CONFIG", path)
	var c commands
	_, err := newParser(&c).Parse(append([]string{"server"}, args...))
	return c.Server, err
}

func TestFlagsOverEnvironmentOverFile(t *testing.T) {
	t.Setenv("DRIFTPROOF_LISTEN", "env:1")
	t.Setenv("DRIFTPROOF_PEER_LISTEN", "env:2")
	config := baseConfig + "listen = 'file:1'\npeer_listen = 'file:2'\ninsecure = true\nlog_level = 'warn'\ndrift = 0.2\nwitness_dir = '/run/w'\n"
	c, err := parseServer(t, "\uFEFF"+strings.ReplaceAll(config, "\n", "\r\n"), "--listen", "flag:1")
	if err != nil {
		t.Fatal(err)
	}
	got := fmt.Sprintln(c.Listen, c.PeerListen, c.Insecure, c.LogLevel, c.ID, c.Member, c.WitnessDir, c.Dir)
	want := fmt.Sprintln("flag:1 env:2 true WARN 1 [1=a:1,a:2 2=b:1,b:2] /run/w", filepath.Join(filepath.Dir(string(c.Config)), "data"))
	if got != want {
		t.Errorf("got  %swant %s", got, want)
	}
}

func TestAnEmptyVariableCountsAsUnset(t *testing.T) {
	for _, name := range []string{"ID", "DIR", "MEMBER", "LOG_LEVEL", "LOG_FORMAT", "ARCHIVE_AFTER", "INSECURE", "TIMEOUT"} {
		t.Setenv("DRIFTPROOF_"+name, "")
	}
	if c, err := parseServer(t, baseConfig); err != nil || c.ID != 1 || c.LogFormat != "text" {
		t.Errorf("the id is %d, and the format %q: %v", c.ID, c.LogFormat, err)
	}
}

func TestBadConfig(t *testing.T) {
	for config, want := range map[string]string{
		baseConfig + "witnes_dir = 'w'":   `unknown key "witnes_dir"; the nearest is "witness_dir"`,
		baseConfig + "peer-listen = 'w'":  `the nearest is "peer_listen"`,
		baseConfig + "[tls]\ncert = 'a'":  `unknown key "tls"`,
		baseConfig + "config = 'other'":   `unknown key "config"`,
		baseConfig + "listen = ['a','b']": "listen: takes one value",
		baseConfig + "[listen]\nhost = 1": "listen: takes a value, not a table",
		baseConfig + "insecure = 'maybe'": "node.toml: insecure: ",
		baseConfig + "listen = 'open":     "node.toml:5:",
		baseConfig + "id = 2":             "node.toml",
		baseConfig + "record_dir = '~/r'": "is not expanded",
		baseConfig + "archive = '$HOME'":  "is not expanded",
		baseConfig + "index_cache = 50":   "index_cache: 50 would be bytes: give a unit, such as 50GB",
		baseConfig + "record_dir = ' r'":  "begins or ends with white space",
		"dir = '/var/lib/driftproof '":    "dir: \"/var/lib/driftproof \" begins or ends with white space",
		"id = -1":                         "node.toml: id: ",
		"member = ['1=a']":                "is not ID=PEER_ADDR,DOOR_ADDR",
		"\xff\xfei\x00d\x00":              "is in UTF-16: save it as UTF-8",
		"":                                "missing flags",
	} {
		if _, err := parseServer(t, config); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", config, err, want)
		}
	}
}

func TestAKeyThatAConfigFileHasTwiceIsNotRepeated(t *testing.T) {
	const key = "dp_ABCDEFGHIJKLMNOPQRSTUVWXYZ_made-up"
	if _, err := parseServer(t, key+" = 1\n"+key+" = 2"); err == nil || strings.Contains(err.Error(), key[:12]) || !strings.Contains(err.Error(), "holds an API key") {
		t.Errorf("it gives %v", err)
	}
}

// Every command has an example, its own or its group's, and each example parses.
func TestExamplesParse(t *testing.T) {
	variables := strings.NewReplacer(`"$HIGHEST_TOKEN"`, "7", `"$VALID_KEYS"`, "2,3", `"$LONGEST_LEASE"`, "10s")
	var c commands
	parser := newParser(&c)
	for _, command := range parser.Model.Children {
		if !command.Hidden && !strings.Contains(command.Detail, "driftproof "+command.Name) {
			t.Errorf("the help of %s has no example", command.Name)
		}
	}
	_ = kong.Visit(parser.Model, func(v kong.Visitable, next kong.Next) error {
		if command, ok := v.(*kong.Node); ok {
			for line := range strings.Lines(strings.ReplaceAll(command.Detail, " && ", "\n    ")) {
				example, isExample := strings.CutPrefix(line, "    driftproof ")
				if example, _, _ = strings.Cut(example, "|"); !isExample || strings.Contains(example, "--config") {
					continue
				}
				if _, err := newParser(new(commands)).Parse(strings.Fields(variables.Replace(example))); err != nil {
					t.Errorf("%s: %v", line, err)
				}
			}
		}
		return next(nil)
	})
}

func TestAnArchiveFolderIsRelativeToTheConfigFile(t *testing.T) {
	c, err := parseServer(t, baseConfig+"archive = '../history'")
	if want := filepath.Join(filepath.Dir(string(c.Config)), "../history"); err != nil || c.Archive != want {
		t.Errorf("got %q, %v; want %q", c.Archive, err, want)
	}
	for url, valid := range map[string]bool{"s3://bucket/prefix": true, "s3:/bucket/prefix": false, "s3:bucket": false} {
		if c, err = parseServer(t, baseConfig+"archive = '"+url+"'"); err != nil || c.Archive != url {
			t.Errorf("%s became %q, %v", url, c.Archive, err)
		}
		if _, err := c.storageOptions("c"); (err == nil) != valid {
			t.Errorf("%s gave %v", url, err)
		}
	}
}

func TestANodesZone(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.toml")
	if err := os.WriteFile(path, []byte(baseConfig+"zone = 'File-1'\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ env, args, want string }{{"", "", "file-1"}, {"env", "", "env"}, {"env", "--zone flag", "flag"}} {
		t.Setenv("DRIFTPROOF_ZONE", c.env)
		var got commands
		parsed, err := newParser(&got).Parse(append([]string{"server", "--config", path}, strings.Fields(c.args)...))
		if err == nil {
			err = checkConnectionFlags(parsed)
		}
		if err != nil || string(got.Connection.Zone) != c.want {
			t.Errorf("%+v gives %q, %v", c, got.Connection.Zone, err)
		}
	}
}

func TestInitAndEnrollWriteTheZones(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "setup")
	t.Setenv("DRIFTPROOF_ZONE", "the-operators")
	for _, c := range []struct {
		args string
		exit int
	}{
		{"init DIR --server db1@", exitUsage}, {"init DIR --server db1@a/b", exitUsage}, {"init DIR --server db1 --zone a", exitUsage},
		{"init DIR --server db1@A,db2:7500@b,db3@c --storage-set s1@a,s2@b,[::1]:7600@c", 0}, {"enroll DIR --gateway gw1@b", 0}, {"enroll DIR --gateway gw2", 0},
	} {
		args := strings.Fields(c.args)
		if args[1] = dir; Main(args) != c.exit {
			t.Fatalf("%s does not exit with %d", c.args, c.exit)
		}
	}
	for node, want := range map[string]string{"server-1": "a", "server-2": "b", "storage-6": "c", "gateway-1": "b", "gateway-2": ""} {
		var config nodeConfig
		if err := configFile(filepath.Join(dir, node, nodeConfigFile)).decode(&config); err != nil || config.Zone != want {
			t.Errorf("%s is in zone %q, not %q: %v", node, config.Zone, want, err)
		}
	}
}

func TestAPastedCharacterIsNamed(t *testing.T) {
	for line, want := range map[string]string{"zone =\u00a0'a'": ":5:7: toml: unexpected character U+00A0 (not", "zone = “a”": "U+201C '“' (not", "\u00a0zone = 'a'": "U+00A0 (not"} {
		if _, err := parseServer(t, baseConfig+line); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q gave: %v", line, err)
		}
	}
}

func TestAnEnrolledNodeKnowsEveryServer(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "setup")
	for _, line := range []string{"init --server db1,db2,db3", "enroll --server db4", "enroll --server db2", "enroll --server db6", "enroll --gateway gw", "enroll --storage st"} {
		if Main(append(strings.Fields(line), dir)) != 0 {
			t.Fatalf("%s failed", line)
		}
	}
	for _, node := range []string{"gateway-1", "storage-7"} {
		var config nodeConfig
		err := configFile(filepath.Join(dir, node, nodeConfigFile)).decode(&config)
		var ids []byte
		for _, member := range config.Member {
			ids = append(ids, member[0])
		}
		if string(ids) != "13456" {
			t.Errorf("%s knows %v: %v", node, config.Member, err)
		}
	}
}

func TestAServiceManagersFolderForTheRecordIsOnlyADefault(t *testing.T) {
	t.Setenv("DRIFTPROOF_RECORD_DIR", "/system")
	for config, want := range map[string]string{"": "/system", "record_dir = '/second-disk'": "/second-disk"} {
		if c, err := parseServer(t, baseConfig+config); err != nil || c.RecordDir != want {
			t.Errorf("%q gives %q, %v", config, c.RecordDir, err)
		}
	}
}
