package main

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/driftproof/driftproof/internal/local"
)

// script runs a shell script, in which $0 is the program.
func (s shell) script(text string) *command {
	return s.startProgram("sh", "-c", text, must(os.Executable()))
}

// toFile runs a command whose output goes to a file, and then prints that.
func (s shell) toFile(args ...string) *command {
	return s.startProgram("sh", append([]string{"-c", `"$0" "$@" >printed && cat printed`, must(os.Executable())}, args...)...)
}

// sample returns the first match of a pattern in a page of the manual, as a script.
func sample(page, pattern string) string {
	return `driftproof() { "$0" "$@"; }; ` + string(regexp.MustCompile(pattern).FindAll(must(os.ReadFile("../../docs/"+page)), 1)[0])
}

func TestFeedSavesNoPositionForAPipesReader(t *testing.T) {
	s, _ := newCluster(t, 1)
	const events = 100
	s.pipe(strings.Repeat("x\n", events), "append", "s").exits(0)
	s.equal(s.pipe("", "feed", "--position-file", "position").exits(2, "--print-positions"), "")
	s.equal(s.pipe("", "feed", "--follow", "--position-file", "position").exits(2, "--print-positions"), "")
	s.equal(strings.Count(s.toFile("feed", "--position-file", "position").exits(0), "\n"), events)
	s.equal(s.toFile("feed", "--position-file", "position").exits(0), "")
}

func TestTwoFeedsCannotShareAnOutputFile(t *testing.T) {
	s, _ := newCluster(t, 1)
	s.script(`exec >>out; "$0" feed --follow --position-file first &
		until test -s first; do sleep 0.05; done
		"$0" feed --position-file second; inherited=$?
		"$0" feed --position-file second >>out; opened=$?
		kill $!; wait; "$0" feed --position-file second && exit $inherited$opened`).exits(11, "another feed is writing")
}

func TestFeedJoinsNoEventToHalfALine(t *testing.T) {
	s, _ := newCluster(t, 1)
	s.pipe("first\n", "append", "s").exits(0)
	s.script(`printf 's\t1\tfi' >out; "$0" feed --position-file position >>out`).exits(1, "remove its last 6 bytes")
	s.script(`"$0" feed --position-file position >out; printf 's\t2\tsec' >>out`).exits(0)
	s.pipe("second\n", "append", "s").exits(0)
	s.equal(s.script(`"$0" feed --position-file position >>out && cat out`).exits(0), "s\t1\tfirst\ns\t2\tsecond\n")
}

func TestFeedRefusesAPositionThatWouldSkipEvents(t *testing.T) {
	s, _ := newCluster(t, 1)
	s.toFile("feed", "--position-file", "position").exits(0)
	s.toFile("feed", "a", "--position-file", "position").exits(1, `another prefix than "a"`)
	s.toFile("feed", "--share=1", "--shares=2", "--position-file", "position").exits(1, "for share 0 of 1")

	for _, shard := range []string{"a", "b"} {
		s.pipe("gone\nkept\n", "append", shard).exits(0)
		s.ok("trim", shard, "--before", "2")
	}
	s.toFile("feed", "--position-file", "position").exits(1, "trimmed before the feed reached them")
	s.equal(s.toFile("feed", "--position-file", "position", "--skip-trimmed").exits(0, "of a below 2", "of b below 2"), "a\t2\tkept\nb\t2\tkept\n")
}

func TestAFeedsReaderCanSaveThePositions(t *testing.T) {
	s, c := newCluster(t, 1)
	s.pipe("first\n", "append", "s").exits(0)
	follow := s.start("feed", "--follow", "--json", "--print-positions", "--position-file", "position")
	follow.shows(`"data":"first"}` + "\n" + `{"position":"`)
	_ = follow.Signal(syscall.SIGTERM)
	follow.exits(0)

	const reader = `"$0" feed --print-positions --position-file position | while IFS= read -r line; do
		case $line in *"	"*) echo "$line" ;; *) echo "${line#position }" >position.new && mv position.new position ;; esac
	done`
	s.equal(s.script(reader).exits(0), "s\t1\tfirst\n")
	s.pipe("second\n", "append", "s").exits(0)
	s.equal(s.script(reader).exits(0), "s\t2\tsecond\n")

	s.publishPayloads(c, "third\n")
	s.equal(s.script(reader).exits(0, "has a line feed", "--json"), "")
	s.equal(len(decode[event](s.toFile("feed", "--json", "--position-file", "position").exits(0))), 1)
}

// publishPayloads stores what no line of input can hold.
func (s shell) publishPayloads(c *local.Cluster, payloads ...string) {
	s.ok("inbox", "create", "arrivals", "--partitions", "1")
	for _, payload := range payloads {
		body := must(json.Marshal(map[string]any{"inbox": "arrivals", "at_least_once": true, "events": [][]byte{[]byte(payload)}}))
		request := must(http.NewRequestWithContext(s.Context(), http.MethodPost, "http://"+c.Addrs()[0]+"/driftproof.v1.Driftproof/Publish", bytes.NewReader(body)))
		request.Header.Set("Content-Type", "application/json")
		reply, err := http.DefaultClient.Do(request)
		s.equal(err, nil)
		answer := must(io.ReadAll(reply.Body))
		if _ = reply.Body.Close(); reply.StatusCode != http.StatusOK {
			s.Fatalf("publishing gave %s", answer)
		}
	}
}

// manualsLoop runs the loop of the manual until the feed has caught up.
func (s shell) manualsLoop(handler string) *command {
	return s.script("handle() { " + handler + "; }; " + strings.Replace(sample("reference/cli.md", "driftproof feed --follow [^`]*"), "--follow", "", 1))
}

func TestTheManualsLoopHandlesEachEventOnce(t *testing.T) {
	s, c := newCluster(t, 1)
	payloads := []string{"first", "ends a line\n", "{\n}", "\n" + `{"position":"AAAA"}`, "last"}
	s.publishPayloads(c, payloads...)
	const readsItsInput = `cat >/dev/null; printf '%s\n' "$1"`
	handled := decode[event](s.manualsLoop(readsItsInput).exits(0))
	s.equal(len(handled), len(payloads))
	for i, e := range handled {
		s.equal(e.Data, payloads[i])
	}
	s.equal(s.manualsLoop(readsItsInput).exits(0), "")
}

func TestTheManualsLoopRepeatsLittleOfABacklog(t *testing.T) {
	s, _ := newCluster(t, 1)
	s.pipe(strings.Repeat("x\n", 3100)+"unlucky\n", "append", "s").exits(0)
	s.manualsLoop(`case $1 in *unlucky*) return 9; esac`).exits(9)
	if again := decode[event](s.manualsLoop(`printf '%s\n' "$1"`).exits(0)); len(again) == 0 || len(again) > 500 {
		t.Errorf("%d events came again", len(again))
	}
}

func TestTheManualsFirstStepGivesANewShareAPosition(t *testing.T) {
	s, _ := newCluster(t, 1)
	s.pipe("before\n", "append", "scans/1").exits(0)
	s.script(strings.NewReplacer("K", "0", "N", "1").Replace(sample("guide/consumer-groups.md", "driftproof feed scans/ --from-now [^`]*"))).exits(0)
	s.pipe("after\n", "append", "scans/1").exits(0)
	s.equal(s.toFile("feed", "scans/", "--position-file", "new-0").exits(0), "scans/1\t2\tafter\n")
}
