package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/driftproof/driftproof/internal/tomltext"
)

// Load reads and validates a file. Each override has the form key=value, as in
// "traffic.rate=1000" or "fault.0.at=3s".
func Load(path string, overrides ...string) (*Scenario, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s, err := Parse(data, overrides...)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if s.Name == "" {
		s.Name = strings.TrimSuffix(filepath.Base(path), ".toml")
	}
	return s, nil
}

// Parse is Load for a file's contents.
func Parse(data []byte, overrides ...string) (*Scenario, error) {
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	s, err := decode(data, true)
	if err != nil {
		return nil, err
	}
	for _, o := range overrides {
		if data, err = override(data, o); err == nil {
			s, err = decode(data, false)
		}
		if err != nil {
			return nil, fmt.Errorf("--set %s: %w", o, err)
		}
	}
	for i := range s.Readers {
		if s.Readers[i].Pick == "" {
			s.Readers[i].Pick = PickTraffic
		}
		if s.Readers[i].Count == 0 {
			s.Readers[i].Count = 1
		}
	}
	if err := s.validate(); err != nil {
		return nil, err
	}
	return s, nil
}

// Marshal returns a file that parses to the same scenario.
func (s *Scenario) Marshal() ([]byte, error) { return toml.Marshal(s) }

// decode reads data over the defaults. Line numbers mean nothing once an override has rewritten the file.
func decode(data []byte, withLines bool) (*Scenario, error) {
	s := &Scenario{
		Seed:    1,
		Cluster: Cluster{Servers: 3},
		Fleet:   Fleet{Lease: Duration{10 * time.Second}},
		Traffic: Traffic{Group: 1, Payload: Payload{Median: 200, P99: 600, Max: 4096}},
	}
	describe := func(e *toml.DecodeError, what string) error {
		if line, _ := e.Position(); withLines {
			return fmt.Errorf("line %d: %s", line, what)
		}
		return errors.New(what)
	}
	err := toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(s)
	if missing, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var errs []error
		for _, e := range missing.Errors {
			errs = append(errs, describe(&e, "unknown key "+strings.Join(e.Key(), ".")))
		}
		return nil, errors.Join(errs...)
	}
	if e, ok := errors.AsType[*toml.DecodeError](err); ok {
		what := strings.TrimPrefix(tomltext.Cause(data, e), "toml: ")
		if len(e.Key()) > 0 {
			what = strings.Join(e.Key(), ".") + ": " + what
		}
		return nil, describe(e, what)
	}
	return s, err
}

// shorthands are the keys that an override may name without their table.
var shorthands = map[string]string{
	"servers": "cluster", "gateways": "cluster", "storage_sets": "cluster",
	"zones": "cluster", "zone_round_trip": "cluster", "sync_delay": "cluster", "gateway_cores": "cluster",
	"machines": "fleet", "workers": "fleet", "share_connection": "fleet", "shards": "fleet", "lease": "fleet",
	"clock_offset": "fleet", "clock_drift": "fleet", "partitions": "fleet", "udp": "fleet",
	"rate": "traffic", "zipf": "traffic", "hot": "traffic", "hot_moves_every": "traffic", "group": "traffic",
	"payload": "traffic", "incompressible": "traffic", "preload": "traffic",
}

// maxKeyParts is more than any key has. Writing a file whose tables lie thousands deep would take minutes.
const maxKeyParts = 16

// override returns the file with one key set. A value that is not TOML is taken as a string.
func override(data []byte, assignment string) ([]byte, error) {
	key, text, ok := strings.Cut(assignment, "=")
	if !ok {
		return nil, errors.New("write key=value, such as traffic.rate=1000")
	}
	parsed := struct{ V any }{}
	if toml.Unmarshal([]byte("V = "+text), &parsed) != nil {
		parsed.V = text
	}
	path := strings.Split(key, ".")
	if len(path) > maxKeyParts {
		return nil, fmt.Errorf("no key has %d parts", len(path))
	}
	if table, ok := shorthands[path[0]]; ok {
		path = append([]string{table}, path...)
	} else if field, ok := strings.CutPrefix(key, "expect."); ok {
		path = []string{"expect", field}
	}
	tree := map[string]any{}
	if err := toml.Unmarshal(data, &tree); err != nil {
		return nil, err
	}
	if _, err := set(tree, path, parsed.V); err != nil {
		return nil, err
	}
	return toml.Marshal(tree)
}

// set returns node with value put at path below it.
func set(node any, path []string, value any) (_ any, err error) {
	if len(path) == 0 {
		return value, nil
	}
	switch n := node.(type) {
	case nil:
		return set(map[string]any{}, path, value)
	case map[string]any:
		n[path[0]], err = set(n[path[0]], path[1:], value)
	case []any:
		i, bad := strconv.Atoi(path[0])
		if bad != nil || i < 0 || i >= len(n) {
			return nil, fmt.Errorf("%q is not an index into a list of %d, counted from 0", path[0], len(n))
		}
		n[i], err = set(n[i], path[1:], value)
	default:
		return nil, fmt.Errorf("unknown key %s", path[0])
	}
	return node, err
}
