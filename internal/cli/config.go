package cli

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"
	"github.com/alecthomas/kong"
	"github.com/pelletier/go-toml/v2"

	"github.com/driftproof/driftproof/internal/client/setting"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/tomltext"
)

// configFile is the path of a node's TOML file. Its keys are the flags of the commands that have
// such a flag, so the two cannot drift apart, and one file serves both `found` and `server`.
type configFile string

// BeforeResolve is kong's hook for filling in the flags that the command line left out.
func (clusterFlags) BeforeResolve(parsed *kong.Context) error {
	path, _ := parsed.FlagValue(configFlag(parsed.Selected())).(configFile)
	if path == "" {
		return nil
	}
	values, err := path.load(parsed.Model.Node)
	if err != nil {
		return err
	}
	parsed.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		if !flag.Tag.Has("fileWins") && slices.ContainsFunc(flag.Envs, func(name string) bool { return os.Getenv(name) != "" }) {
			return nil, nil
		}
		return values[configKey(flag)], nil
	}))
	return nil
}

func configFlag(command *kong.Node) *kong.Flag {
	for _, flag := range command.Flags {
		if flag.Target.Type() == reflect.TypeFor[configFile]() {
			return flag
		}
	}
	return nil
}

func configKey(flag *kong.Flag) string { return strings.ReplaceAll(flag.Name, "-", "_") }

// load returns the file's values as they would stand on the command line.
func (path configFile) load(root *kong.Node) (map[string]any, error) {
	var values map[string]any
	if err := path.decode(&values); err != nil {
		return nil, err
	}
	flags := map[string]*kong.Flag{zoneFlag: root.Flags[slices.IndexFunc(root.Flags, func(f *kong.Flag) bool { return f.Name == zoneFlag })]}
	for _, command := range root.Children {
		if own := configFlag(command); own != nil {
			for _, flag := range command.Flags {
				if flag != own && !flag.Hidden {
					flags[configKey(flag)] = flag
				}
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if err := cmp.Or(setting.RefuseKey("a name", key), setting.RefuseKey(key, fmt.Sprint(values[key]))); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		flag := flags[key]
		if flag == nil {
			return nil, fmt.Errorf("%s: unknown key %q; the nearest is %q", path, key, nearest(key, slices.Sorted(maps.Keys(flags))))
		}
		text, err := path.flagText(flag, values[key])
		if err != nil {
			return nil, fmt.Errorf("%s: %s: %s", path, key, strings.TrimPrefix(err.Error(), flag.ShortSummary()+": "))
		}
		values[key] = text
	}
	return values, nil
}

func (path configFile) decode(into any) error {
	text, err := disk.ReadText(string(path))
	if err != nil {
		return fmt.Errorf("reading the config file: %w", err)
	}
	err = toml.Unmarshal(text, into)
	if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := syntax.Position()
		cause := tomltext.Cause(text, syntax) // it may repeat a name
		return fmt.Errorf("%s:%d:%d: %w", path, line, column, cmp.Or(setting.RefuseKey("a name", cause), errors.New(cause)))
	} else if err != nil {
		return fmt.Errorf("%s: %w", path, cmp.Or(setting.RefuseKey("a name", err.Error()), err))
	}
	return nil
}

// flagText turns a TOML value into a flag's, and checks it. Paths are relative to the file.
func (path configFile) flagText(flag *kong.Flag, value any) (string, error) {
	items, isList := value.([]any)
	if !isList {
		items = []any{value}
	} else if !flag.IsSlice() {
		return "", errors.New("takes one value, not a list")
	}
	words := make([]string, len(items))
	for i, item := range items {
		if _, isTable := item.(map[string]any); isTable {
			return "", errors.New("takes a value, not a table")
		}
		words[i] = fmt.Sprint(item)
	}
	text := strings.Join(words, " ")
	if flag.Tag.Has("file") && text != setting.Trim(text) {
		return "", fmt.Errorf("%q begins or ends with white space: remove that, or write %q if it is really part of the name", text, exactPath(text))
	}
	isURL := flag.Tag.Get("file") == "or URL" && archive.IsURL(text)
	if flag.Tag.Has("file") && !isURL && text != "" && !filepath.IsAbs(text) {
		if text[0] == '~' || text[0] == '$' {
			return "", fmt.Errorf("%q is not expanded as in a shell: give the full path, or %q if that is really its name", text, "./"+text)
		}
		text = filepath.Join(filepath.Dir(string(path)), text)
	}
	trial := *flag.Value // parsing marks a value as set
	return text, trial.Parse(kong.Scan().PushTyped(text, kong.FlagValueToken), reflect.New(flag.Target.Type()).Elem())
}

// exactPath is another spelling of a path, with no white space at either end.
func exactPath(path string) string {
	if !filepath.IsAbs(path) {
		path = "./" + path
	}
	if path != setting.Trim(path) {
		path += "/"
	}
	return path
}

func nearest(word string, known []string) string {
	return slices.MinFunc(known, func(a, b string) int {
		return levenshtein.ComputeDistance(word, a) - levenshtein.ComputeDistance(word, b)
	})
}
