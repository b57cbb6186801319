package main

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
)

// script runs a shell script, in which $0 is the program.
func (s shell) script(text string) *command {
	return s.startProgram("sh", "-c", text, must(os.Executable()))
}

func TestFeedSavesNoPositionPastWhatItsReaderHandled(t *testing.T) {
	s, _ := newCluster(t, 1)
	const events = 100 // few enough for a reader to take at once
	s.pipe(strings.Repeat("x\n", events), "append", "s").exits(0)
	for _, reader := range []string{"head -n 1", "read -r line", "true"} {
		s.script(`rm -f position; "$0" feed --position-file position | ` + reader).exits(0)
		s.equal(strings.Count(s.ok("feed", "--position-file", "position"), "\n"), events)
	}
	s.script(`rm position; "$0" feed --position-file position | while read -r line; do :; done`).exits(0)
	s.equal(s.ok("feed", "--position-file", "position"), "")

	s.script(`"$0" feed --position-file other >out`).exits(0)
	s.equal(strings.Count(s.script("cat out").exits(0), "\n"), events)
	s.equal(s.ok("feed", "--position-file", "other"), "")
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
	s.ok("feed", "--position-file", "position")
	s.pipe("", "feed", "a", "--position-file", "position").exits(1, `another prefix than "a"`)
	s.pipe("", "feed", "--share=1", "--shares=2", "--position-file", "position").exits(1, "for share 0 of 1")

	for _, shard := range []string{"a", "b"} {
		s.pipe("gone\nkept\n", "append", shard).exits(0)
		s.ok("trim", shard, "--before", "2")
	}
	s.pipe("", "feed", "--position-file", "position").exits(1, "trimmed before the feed reached them")
	s.equal(s.pipe("", "feed", "--position-file", "position", "--skip-trimmed").exits(0, "of a below 2", "of b below 2"), "a\t2\tkept\nb\t2\tkept\n")
}

func TestFeedSavesNothingThatAPipesReaderMayStillHaveInAQueue(t *testing.T) {
	s, _ := newCluster(t, 1)
	s.pipe("", "feed", "--follow", "--position-file", "position").exits(2, "--print-positions")

	const events = 12 // these take several pages
	s.pipe(strings.Repeat(strings.Repeat("x", 1<<20-1)+"\n", events), "append", "s").exits(0)
	s.script(`"$0" feed --position-file position | head -n 10 >/dev/null`).exits(0)
	s.equal(strings.Count(s.ok("feed", "--position-file", "position"), "\n"), events)
}

func TestAFeedsReaderCanSaveThePositions(t *testing.T) {
	s, _ := newCluster(t, 1)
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
}

func TestTheManualsPipelineKeepsThePositionOnlyIfItSucceeds(t *testing.T) {
	bash, err := exec.LookPath("bash")
	if err != nil {
		t.Skip(err)
	}
	s, _ := newCluster(t, 1)
	pipeline := string(regexp.MustCompile("set -o pipefail[^`]*").Find(must(os.ReadFile("../../docs/cli.md"))))
	handleWith := func(handler string) *command {
		return s.startProgram(bash, "-c", `driftproof() { "$0" "$@"; }; handle() { `+handler+"; }; "+pipeline, must(os.Executable()))
	}
	s.pipe("first\n", "append", "s").exits(0)
	s.equal(handleWith("cat").exits(0), "s\t1\tfirst\n")
	s.pipe("second\n", "append", "s").exits(0)
	handleWith("cat; false").exits(1)
	s.equal(handleWith("cat").exits(0), "s\t2\tsecond\n")
}
