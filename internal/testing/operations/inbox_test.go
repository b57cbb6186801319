package operations

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/local"
)

func TestPublishingOverHTTPAndOnTheCommandLine(t *testing.T) {
	c := startSets(t, local.Config{Servers: 1, StorageSets: 1})
	c.addSet(c.Storage)
	fails(t, c.command("publish", "in"), "there is no inbox")
	fails(t, c.command("inbox", "create", "in", "--partitions", "0"), "from 1 to 4096 partitions")
	succeeds(t, c.command("inbox", "create", "in", "--partitions", "2"))
	c.post("Publish", `{"inbox": "in"}`) // the door now knows an inbox that is about to be another
	succeeds(t, c.command("pool", "delete", "in"))
	succeeds(t, c.command("inbox", "create", "in", "--partitions", "7"))

	var issued struct{ Producer string }
	c.post("Publish", `{"inbox": "in", "subjects": ["p"], "events": ["MQ=="], "producer": "me", "number": 1}`, `"next":"2"`, `"repeated":0`)
	check(t, json.Unmarshal([]byte(c.post("Publish", `{"inbox": "in"}`, `"next":"1"`)), &issued))
	c.set("drain", "0")
	for _, try := range []struct{ rest, want string }{
		{`"subjects": ["p"], "events": ["MQ=="], "producer": "me", "number": 1`, `"repeated":1`},
		{`"subjects": ["p"], "events": ["Mg=="], "producer": "me", "number": 1`, "another event as number 1"},
		{`"subjects": ["p"], "events": ["Mw=="], "producer": "me", "number": 3`, "expects this producer's number 2"},
		{`"subjects": ["p", "p"], "events": ["MQ==", "Mg=="], "producer": "me", "number": 1`, `"repeated":1`},
		{`"producer": "me"`, `"next":"3"`},
		{`"subjects": ["p"], "events": ["Mw=="], "producer": "me"`, "go together"},
		{`"producer": "me", "number": 3`, "1 to 65536 events"},
		{`"subjects": ["p"]`, "1 subjects for 0 events"},
		{`"events": ["Mw=="], "number": 1, "producer": "` + issued.Producer[:len(issued.Producer)-1] + `"`, "copy it whole"},
		{`"subjects": ["p"], "events": ["Mw=="], "number": 1, "producer": "` + issued.Producer + `"`, `"next":"2"`},
		{`"events": ["NA=="], "producer": "me", "number": 3, "mark": "1-3"`, "copy it whole"},
		{`"subjects": ["p"], "events": ["NA=="]`, "safe to send again"},
		{`"subjects": ["p"], "events": ["NA=="], "at_least_once": true`, `"repeated":0`},
		{`"subjects": ["p"], "events": ["NA=="], "at_least_once": true`, `"repeated":0`},
	} {
		c.post("Publish", `{"inbox": "in", `+try.rest+`}`, try.want)
	}
	succeeds(t, c.command("inbox", "create", "small", "--partitions", "1", "--producers", "1"))
	for _, try := range []struct{ id, want string }{{"1", `"next":"2"`}, {"2", `"next":"2"`}, {"1", "failed_precondition"}} {
		c.post("Publish", `{"inbox": "small", "events": [""], "number": 1, "producer": "issued-1-000000000000000`+try.id+`"}`, try.want)
	}
	publish := func(c cluster, lines string) {
		cmd := c.command("publish", "in", "--subject", "p", "--producer", "file")
		cmd.Stdin = strings.NewReader(lines)
		succeeds(t, cmd)
	}
	publish(c, "5\n6\n")
	succeeds(t, c.command("verify"))

	restored := restore(t, c.backup(), freePort(t), nil)
	publish(restored, "5\n6\n7\n")
	if got := fmt.Sprint(about(t, restored.client(), "in", "p")); got != "map[in/3:[p=1 p=2 p=3 p=4 p=4 p=5 p=6 p=7]]" {
		t.Errorf("the inbox has %s", got)
	}
	check(t, contains(succeeds(t, restored.command("inbox", "list", "--json")), `"partitions":7,"producers":4,"named_producers":2`))
}

// The inbox compares so many events one by one.
var longHeader = strings.Repeat("header\n", 16)

func TestPublishCountsOnlyLinesThatAreStoredOrCompared(t *testing.T) {
	c := startSets(t, local.Config{Servers: 1})
	succeeds(t, c.command("inbox", "create", "in", "--partitions", "1"))
	for _, run := range []struct {
		from, input string
		fails       bool
		want        string
	}{
		{"1", "header a b c footer", false, "Lines published: 20\n"},
		{"1", "header x y", true, "cannot be compared"},
		{"1", "header a x c footer more", true, "other events"},
		{"1", "header a b c footer more", false, "Lines published: 21\n"},
		{"19", "c footer more last", true, "go on from 22"},
		{"22", "d e last", false, "Lines published: 3\n"},
		{"22", "x y last", true, "other events"},
		{"22", "d e last f", false, "Lines published: 4\n"},
		{"22", "x y last f", true, "go on from 26"},
		{"23", "e last f g", true, `without its first 3 lines, with --producer "scans.csv" --from 26`},
	} {
		cmd := c.command("publish", "in", "--producer", "scans.csv", "--from", run.from)
		cmd.Stdin = strings.NewReader(strings.NewReplacer("header ", longHeader, " ", "\n").Replace(run.input + " "))
		if out, err := cmd.CombinedOutput(); (err != nil) != run.fails || !strings.Contains(string(out), run.want) {
			t.Errorf("%+v gave %v: %s", run, err, out)
		}
	}
	if got, want := succeeds(t, c.command("read", "in/0")), longHeader+"a\nb\nc\nfooter\nmore\nd\ne\nlast\nf\n"; got != want {
		t.Errorf("the inbox has %q", got)
	}
}

func TestADoorConfirmsOnlyRepeatsThatItHasCompared(t *testing.T) {
	c := startSets(t, local.Config{Servers: 1})
	succeeds(t, c.command("inbox", "create", "in", "--partitions", "1"))
	publish := func(number int, letters, rest string, want ...string) string {
		t.Helper()
		events, _ := json.Marshal(bytes.Split([]byte(letters), nil))
		return c.post("Publish", fmt.Sprintf(`{"inbox": "in", "producer": "log", "number": %d, "events": %s%s}`, number, events, rest), want...)
	}
	const header = "0123456789ABCDEF"
	publish(1, header+"abc", "", `"next":"20"`)
	publish(20, "def", "", `"repeated":0`)
	publish(20, "def", "", `"repeated":3`, `"uncompared":false`) // a retry without a mark
	publish(20, "xyf", "", "CONFLICT")
	publish(20, "xy", "", "CONFLICT")
	publish(17, "xyz", "", "CONFLICT")
	markOf := func(answer string) string {
		var a struct{ Mark string }
		check(t, json.Unmarshal([]byte(answer), &a))
		return `, "replay": true, "mark": "` + a.Mark + `"`
	}
	publish(17, "xyzdefg", markOf(publish(0, "", "", `"next":"23"`)), "CONFLICT")
	publish(18, "bc", markOf(publish(1, header+"x", `, "replay": true`, `"uncompared":true`)), "CONFLICT") // the next call could begin anew
	outdated := markOf(publish(1, header+"a", `, "replay": true`, `"uncompared":true`))
	publish(18, "bc", outdated, `"uncompared":true`)
	publish(20, "defg", `, "replay": true`, "INVALID") // it would pass for a retry of the last publish
	publish(20, "defg", outdated, "INVALID")
	publish(1, header+"x", "", "CONFLICT")
	for first, want := range map[string]string{"x": "CONFLICT", "a": `"uncompared":false`} {
		publish(18, "bcdef", markOf(publish(1, header+first, `, "replay": true`, `"uncompared":true`)), want)
	}
	publish(23, "g", "", `"next":"24"`, `"repeated":0`)
}

func TestACallWithoutAMarkCanBeSentAgainThoughItBeganWithRepeats(t *testing.T) {
	c := start(t, local.Config{Servers: 1})
	succeeds(t, c.command("inbox", "create", "in", "--partitions", "1"))
	publish := func(producer string, number int, text string, want ...string) {
		events, _ := json.Marshal(bytes.Split([]byte(text), nil))
		c.post("Publish", fmt.Sprintf(`{"inbox": "in", "producer": %q, "number": %d, "events": %s}`, producer, number, events), want...)
	}
	publish("log", 1, strings.Repeat("x", 20), `"next":"21"`)
	publish("log", 21, "abcde", `"next":"26"`)
	for _, call := range []struct {
		number int
		text   string
	}{{21, "abcdefghij"}, {21, "abcdefghijkl"}, {20, "xabcdefghijklm"}, {33, "mno"}} {
		next := fmt.Sprintf(`"next":"%d"`, call.number+len(call.text))
		publish("log", call.number, call.text, next)
		publish("log", call.number, call.text, next, fmt.Sprint(`"repeated":`, len(call.text)), `"uncompared":false`)
		for i := range call.text {
			publish("log", call.number, call.text[:i]+"?"+call.text[i+1:], "already published")
		}
	}
	publish("short", 1, "abcdefgh", `"next":"9"`) // its opening covers any start
	for range 2 {
		publish("short", 4, "defgh"+strings.Repeat("y", 20), `"next":"29"`, `"uncompared":false`)
	}
	check(t, contains(succeeds(t, c.command("read", "in/0", "--from", "33")), "m\nn\no\na\n"))
}

func TestACallWithoutAMarkMayRepeatOnlyTheNewPartOfTheLast(t *testing.T) {
	c := start(t, local.Config{Servers: 1})
	succeeds(t, c.command("inbox", "create", "in", "--partitions", "1"))
	publish := func(number, count int, want ...string) {
		events, _ := json.Marshal(bytes.Split(bytes.Repeat([]byte("x"), count), nil))
		c.post("Publish", fmt.Sprintf(`{"inbox": "in", "producer": "log", "number": %d, "events": %s}`, number, events), want...)
	}
	publish(1, 20, `"next":"21"`)
	publish(21, 5, `"next":"26"`)
	publish(21, 10, `"next":"31"`, `"repeated":5`)
	publish(21, 10, `"next":"31"`, `"repeated":10`)
	publish(26, 10, `"next":"36"`, `"repeated":5`)
}

func TestAPublishThatStopsEarlyCountsNoUncomparedLine(t *testing.T) {
	c := startSets(t, local.Config{Servers: 1})
	succeeds(t, c.command("inbox", "create", "in", "--partitions", "1"))
	whole, other := c.command("publish", "in", "--producer", "log"), c.command("publish", "in", "--producer", "log")
	whole.Stdin, other.Stdin = strings.NewReader(longHeader+"a\nb\nc\nd\n"), strings.NewReader(longHeader+"x\ny\nhal")
	succeeds(t, whole)
	fails(t, other, "the inbox has their numbers: 2")
}

func TestAPublishWhoseInputEndsAfterARecoveryCountsNoLostLine(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{})
	succeeds(t, c.command("inbox", "create", "in", "--partitions", "1"))
	goBack := c.image()
	c.post("Publish", `{"inbox": "in", "events": [""], "producer": "earlier", "number": 1}`) // so that an issued id is lost too
	commands := []*exec.Cmd{c.command("publish", "in"), c.command("publish", "in", "--producer", "log")}
	var inputs []io.WriteCloser
	for _, cmd := range commands {
		input, err := cmd.StdinPipe()
		cmd.Stderr, inputs = new(strings.Builder), append(inputs, input)
		check(t, errors.Join(err, cmd.Start()))
		t.Cleanup(func() { _ = cmd.Process.Kill() })
		_, _ = io.WriteString(input, "x\n")
	}
	eventually(t, func() error { return contains(succeeds(t, c.command("read", "in/0")), "x\nx") })
	goBack(c.Servers...)
	c.vouch("--longest-lease", "0s")
	for i, cmd := range commands {
		_ = errors.Join(inputs[i].Close(), cmd.Wait())
		check(t, contains(fmt.Sprint(cmd.Stderr), "recovery has lost"))
	}
}

// A recovery that loses the lines can lose the key too.
func TestAPublishThatMayNotCheckItsLinesFails(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1})
	succeeds(t, c.command("inbox", "create", "in", "--partitions", "1"))
	as := func(key string, args ...string) *exec.Cmd {
		cmd := c.command(args...)
		cmd.Env = append(cmd.Env, "DRIFTPROOF_KEY="+key)
		return cmd
	}
	create := func(by, role string) string {
		secret, err := as(by, "key", "create", role, "--role", role).Output()
		check(t, err)
		return strings.TrimSpace(string(secret))
	}
	admin := create("", "admin")
	publish := as(create(admin, "write"), "publish", "in")
	input, err := publish.StdinPipe()
	publish.Stderr = new(strings.Builder)
	check(t, errors.Join(err, publish.Start()))
	t.Cleanup(func() { _ = publish.Process.Kill() })
	_, _ = io.WriteString(input, "parcel\n")
	eventually(t, func() error { return contains(succeeds(t, as(admin, "read", "in/0")), "parcel") })
	succeeds(t, as(admin, "key", "revoke", "2"))
	_ = errors.Join(input.Close(), publish.Wait())
	check(t, contains(fmt.Sprint(publish.Stderr), "give the same input again"))
}
