package pace

import (
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
)

func TestTheSenderKeepsToItsRecordedCases(t *testing.T) {
	text, err := os.ReadFile("testdata/sender.txt")
	if err != nil {
		t.Fatal(err)
	}
	s, now, cases := Sender{}, origin, 0
	for number, line := range strings.Split(string(text), "\n") {
		word, rest, _ := strings.Cut(line, " ")
		var n [2]int
		for i, field := range strings.Fields(rest) {
			if i < len(n) {
				n[i], _ = strconv.Atoi(field)
			}
		}
		first, second := time.Duration(n[0])*time.Microsecond, time.Duration(n[1])*time.Microsecond
		want := func(ok bool, got ...any) {
			if !ok {
				t.Errorf("line %d, %q: got %v", number+1, line, got)
			}
		}
		switch word {
		case "", "#":
		case "case":
			s, now, cases = Sender{}, origin, cases+1
		case "pass":
			now = now.Add(first)
		case "welcome":
			s.Welcomed(n[0])
		case "distance":
			s.Measured(first)
		case "moved":
			s.Moved()
		case "credit":
			s.Granted(wire.Credit{Bytes: n[0], Pause: second}, now)
		case "held":
			s.Held(first)
		case "answer":
			s.Answered(second, now)
			s.Landed(n[0], now)
		case "refusal":
			s.Refused(now)
			s.Landed(n[0], now)
		case "lost":
			s.Lost(now.Add(-second), now)
			s.Landed(n[0], now)
		case "drop":
			s.Landed(n[0], now)
		case "send":
			may, _ := s.MaySend(now)
			trip := s.Sent(n[0], now)
			want(may && int(trip) == n[1], may, trip)
		case "wait":
			may, at := s.MaySend(now)
			want(!may && at.Sub(now) == first, may, at.Sub(now))
		case "blocked":
			may, at := s.MaySend(now)
			want(!may && at == 0, may, at)
		case "room":
			most, backlog := s.Room(now)
			want(n == [2]int{most, backlog}, most, backlog)
		default:
			want(false, "an unknown word")
		}
	}
	if cases == 0 {
		t.Error("there are no cases")
	}
}
