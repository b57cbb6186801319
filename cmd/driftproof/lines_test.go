package main

import (
	"strings"
	"testing"
)

func TestAWriterThatIsKilledLeavesNoHalfLine(t *testing.T) {
	s, _ := newCluster(t, 1)
	s.ok("inbox", "create", "arrivals", "--partitions", "1")
	whole := strings.Repeat("a whole line\n", 400)
	for stream, command := range map[string]string{"s": "append s", "arrivals/0": "publish arrivals"} {
		const input = `yes "a whole line" | head -n 400 >input; printf "a wh" >>input; `
		s.script(input+`sh -c 'cat input; kill -9 $$' | "$0" `+command).exits(1, "line 401 has no line feed", "the first 400")
		s.equal(s.ok("read", stream), whole)
		s.script(`cat input | "$0" ` + command + ` --complete && "$0" ` + command + ` --complete <input && printf short | "$0" ` + command + ` --complete`).exits(0)
		s.script(`sh -c 'printf "a wh"; kill -9 $$' | "$0" `+command).exits(1, "line 1 has no line feed")
		s.equal(s.ok("read", stream), whole+whole+"a wh\n"+whole+"a wh\nshort\n")
	}
}

func TestAFileThatIsStillGrowingLeavesNoHalfLine(t *testing.T) {
	s, _ := newCluster(t, 1)
	s.ok("inbox", "create", "arrivals", "--partitions", "1")
	for stream, command := range map[string]string{"s": "append s", "arrivals/0": "publish arrivals"} {
		s.script(`printf 'first\nsec' >log; "$0" `+command+` <log`).exits(1, "line 2 has no line feed", "the first 1")
		s.equal(s.ok("read", stream), "first\n")
	}
}

func TestAGrowingLogIsPublishedInWholeLines(t *testing.T) {
	s, _ := newCluster(t, 1)
	s.ok("inbox", "create", "arrivals", "--partitions", "1")
	const publish = ` >>log; "$0" publish arrivals --producer log <log`
	s.script(`printf 'first\nsec'`+publish).exits(1, "line 2 has no line feed")
	s.script(`printf 'ond\n'` + publish).exits(0)
	s.script(`printf third` + publish + ` --complete`).exits(0)
	s.equal(s.ok("read", "arrivals/0"), "first\nsecond\nthird\n")
}
