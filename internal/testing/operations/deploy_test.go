package operations

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/driftproof/driftproof/internal/door"
	"github.com/driftproof/driftproof/internal/local"
)

func TestSIGHUPEndsNoNode(t *testing.T) {
	t.Parallel()
	for secure, said := range map[bool]string{true: "got SIGHUP, and reloaded", false: "got SIGHUP, and has no certificates"} {
		c := start(t, local.Config{Servers: 1, Gateways: 1, StorageSets: 1, Secure: secure})
		for _, n := range c.Nodes() {
			check(t, n.Signal(syscall.SIGHUP))
			eventually(t, func() error {
				if n.PID() == 0 {
					t.Fatalf("%s has ended", n.Name)
				}
				return contains(readFile(t, n.LogFile), said)
			})
			if code, text := c.http(n, "GET /livez", ""); code != http.StatusOK {
				t.Errorf("%s answers %d: %s", n.Name, code, text)
			}
		}
	}
}

// manifest returns a function that looks up a path such as "spec.replicas" in the object of this kind.
func manifest(t *testing.T, file, kind string) func(path string) any {
	text := strings.ReplaceAll(readFile(t, "../../../deploy/kubernetes/"+file), "@ID@", "1")
	for decoder := yaml.NewDecoder(strings.NewReader(text)); ; {
		var object map[string]any
		if err := decoder.Decode(&object); errors.Is(err, io.EOF) {
			t.Fatalf("%s has no %s", file, kind)
		} else if check(t, err); object["kind"] != kind {
			continue
		}
		return func(path string) (v any) {
			v = object
			for key := range strings.SplitSeq(path, ".") {
				if list, ok := v.([]any); ok {
					v = list[0]
				}
				fields, _ := v.(map[string]any)
				v = fields[key]
			}
			return v
		}
	}
}

func TestKubernetesKeepsServersApartAndUp(t *testing.T) {
	set, found := manifest(t, "statefulset.yaml", "StatefulSet"), manifest(t, "found.yaml", "Pod")
	server := func(path string) any { return set("spec.template." + path) }
	equal := func(why string, got, want any) {
		if got == nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %v, want %v", why, got, want)
		}
	}
	const apart = "spec.affinity.podAntiAffinity.requiredDuringSchedulingIgnoredDuringExecution."
	for _, pod := range []func(string) any{server, found} {
		equal("each pod needs its own machine", pod(apart+"topologyKey"), "kubernetes.io/hostname")
		equal("pods must avoid their own kind", pod(apart+"labelSelector.matchLabels"), pod("metadata.labels"))
	}
	equal("a finished pod holds no machine, so found must be an init container", found("spec.initContainers.name"), "found")
	equal("a volume must land where its server fits", found("spec.initContainers.resources"), server("spec.containers.resources"))
	equal("a rolling update ignores the budget", set("spec.updateStrategy.type"), "OnDelete")
	equal("one server at a time", manifest(t, "statefulset.yaml", "PodDisruptionBudget")("spec.maxUnavailable"), 1)

	storage, budget := manifest(t, "storage-set.yaml", "StatefulSet"), manifest(t, "storage-set.yaml", "PodDisruptionBudget")
	equal("storage nodes must avoid their own set", storage("spec.template."+apart+"labelSelector.matchLabels"), storage("spec.template.metadata.labels"))
	equal("a set has its own budget", budget("spec.selector.matchLabels"), storage("spec.template.metadata.labels"))
	equal("roll.sh takes one name for all", storage("spec.template.metadata.labels.app"), budget("metadata.name"))
	equal("one storage node at a time", budget("spec.maxUnavailable"), 1)

	gateways, service := manifest(t, "gateways.yaml", "StatefulSet"), manifest(t, "gateways.yaml", "Service")
	budget, labels := manifest(t, "gateways.yaml", "PodDisruptionBudget"), gateways("spec.template.metadata.labels")
	equal("gateways have their own budget", budget("spec.selector.matchLabels"), labels)
	equal("roll.sh takes one name for all", gateways("spec.template.metadata.labels.app"), budget("metadata.name"))
	equal("one gateway at a time", budget("spec.maxUnavailable"), 1)
	equal("a rolling update ignores the gateways' budget", gateways("spec.updateStrategy.type"), "OnDelete")
	equal("the Service names the gateways", service("spec.selector"), labels)
	equal("a gateway keeps its name while it drains", service("spec.publishNotReadyAddresses"), true)
	for _, ports := range []any{service("spec.ports"), gateways("spec.template.spec.containers.ports")} {
		check(t, contains(fmt.Sprint(ports), "protocol:UDP"))
	}
	if grace, _ := gateways("spec.template.spec.terminationGracePeriodSeconds").(int); time.Duration(grace)*time.Second <= door.LongestDrain {
		t.Errorf("a gateway is killed after %d s, before it has drained", grace)
	}
}

// fakeKubectl stands for a cluster whose outdated pods are files. It refuses every other eviction, as the budget would.
const fakeKubectl = `#!/bin/sh
left=$(find . -name 'driftproof-*' | wc -l)
case "$*" in
*poddisruptionbudget*) ;;
*metadata.generation*) echo prod 2 3 new ;;
*observedGeneration*) echo 2 new 3 $((3 - left)) ;;
*"get pods"*"hash!=new"*) for pod in driftproof-*; do echo "$pod uid"; done ;;
"--context x create --raw /api/v1/namespaces/prod/pods/"*"/eviction -f -")
	if [ -e forbidden ]; then echo 'Error from server (Forbidden)' >&2; exit 1; fi
	if rm busy 2>/dev/null; then echo 'Error from server (TooManyRequests)' >&2; exit 1; fi
	rm "$(basename "$(dirname "$5")")" && touch busy ;;
*) echo "unexpected: $*" >&2; exit 1 ;;
esac
`

func TestRollOnlyEvicts(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	script, err := filepath.Abs("../../../deploy/kubernetes/roll.sh")
	check(t, err)
	for _, name := range []string{"driftproof-1", "driftproof-2", "driftproof-3", "forbidden", "fake"} {
		check(t, os.WriteFile(filepath.Join(dir, name), []byte(fakeKubectl), 0o600))
	}
	roll := func() *exec.Cmd {
		cmd := exec.CommandContext(deadline(t), "bash", "-c", `kubectl() { sh fake "$@"; }; . "$0" "$@"`, script, "--context", "x")
		cmd.Dir = dir
		return cmd
	}
	fails(t, roll(), "Forbidden")
	check(t, os.Remove(filepath.Join(dir, "forbidden")))
	check(t, contains(succeeds(t, roll()), "restarting driftproof-1", "restarting driftproof-2", "restarting driftproof-3", "all 3 nodes"))
}

func TestUnitsRestartAndHideNothingDocumented(t *testing.T) {
	for unit, wanted := range map[string][]string{
		"driftproof":         {"Restart=always", "ProtectSystem=full", "EnvironmentFile=-/etc/driftproof/environment"},
		"driftproof-storage": {"Restart=always", "ProtectSystem=full", "EnvironmentFile=-/etc/driftproof/environment"},
		"driftproof-gateway": {"Restart=always"},
	} {
		text := readFile(t, fmt.Sprintf("../../../deploy/systemd/%s.service", unit))
		for _, line := range wanted {
			check(t, contains(text, "\n"+line+"\n"))
		}
		if unit == "driftproof" && strings.Contains(text, "\nProtectHome") {
			t.Error("the server's unit hides ~/.aws/credentials")
		}
	}
}

func TestTheImageIsBuiltFromSourcesAlone(t *testing.T) {
	rules := slices.DeleteFunc(strings.Split(readFile(t, "../../../.dockerignore"), "\n"), func(line string) bool { return line == "" || line[0] == '#' })
	if rules[0] != "*" {
		t.Fatalf("the first rule is %q, which lets in files that nobody thought of", rules[0])
	}
	const list = `{{if and .Module .Module.Main}}{{$p := .ImportPath}}{{range .EmbedFiles}}{{$p}}/{{.}} {{end}}{{range .SFiles}}{{$p}}/{{.}} {{end}}{{end}}`
	others, err := exec.Command("go", "list", "-deps", "-f", list, "../../../cmd/driftproof").Output()
	check(t, err)
	for file := range strings.FieldsSeq(string(others)) {
		if file = strings.TrimPrefix(file, "github.com/driftproof/driftproof/"); !slices.Contains(rules, "!"+filepath.Dir(file)) {
			t.Errorf("the program needs %s, which .dockerignore leaves out", file)
		}
	}
}

func TestSecretsAreNotLeftReadableByAll(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1, Secure: true})
	for _, args := range [][]string{{"key", "create", "prometheus", "--role", "read"}, {"backup", "-"}} {
		for before, want := range map[os.FileMode]os.FileMode{0o644: 0o600, 0o640: 0o640} {
			out, err := os.Create(filepath.Join(t.TempDir(), "out"))
			check(t, err)
			cmd := c.command(args...)
			cmd.Stdout = out
			check(t, errors.Join(out.Chmod(before), cmd.Run(), out.Close()))
			if info, err := os.Stat(out.Name()); err != nil || info.Mode() != want || info.Size() == 0 {
				t.Errorf("%v, into a file of mode %v, left %+v (%v)", args, before, info, err)
			}
		}
	}
}

func TestMetricsTellLearnersFromVoters(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1})
	added, err := c.AddServer()
	check(t, err)
	check(t, added.Start(deadline(t)))
	c.shows(added, map[string]float64{"voter": 0, "voters": 0})
	check(t, added.Stop())
	m := added.Member()
	background(t, c.command("member", "add", fmt.Sprintf("%d=%s,%s", m.Id, m.PeerAddr, m.DoorAddr)))
	c.shows(c.Servers[0], map[string]float64{"members": 2, "voters": 1, "voter": 1})
	check(t, added.Start(deadline(t)))
	c.shows(added, map[string]float64{"members": 2, "voters": 2, "voter": 1})
}
