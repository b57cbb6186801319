package check

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
	"github.com/driftproof/driftproof/internal/testing/lab/record"
	"github.com/driftproof/driftproof/internal/testing/lab/report"
)

func TestAGroupThatIsStillReadingIsNotCheckedAndOneThatHasStoppedBreaksAPromise(t *testing.T) {
	for lastPage, want := range map[time.Duration]string{
		40500 * ms: report.NotChecked + "promise 2: at 40.0000 s, 7 streams had not been read to their end, while a feed or group was still reading, up to 33s behind",
		36 * s:     "promise 2: at 40.0000 s, 7 readers that follow a stream had still not got its last event",
	} {
		for _, pack := range []bool{false, true} {
			st := newStory(t)
			st.in.End, st.busy[record.Readers] = wall(41*s), 7
			var lags record.Histogram
			lags.Add(33 * s)
			st.note(lastPage, record.Note{Durations: lags.Drain(record.GroupLag)})
			if pack {
				st.in.Dirs = []string{st.packRecords()}
			}
			if r := st.judge(); r.ExitCode() != 1 || len(r.Violations) != 1 || !strings.HasPrefix(r.Violations[0], want) {
				t.Errorf("with the last page at %v: %q", lastPage, r.Violations)
			}
		}
	}
}

func TestNoFindingOfAReaderCrowdsOutAnother(t *testing.T) {
	st := newStory(t)
	for i := range keptOfAKind + 2 {
		st.note(s, record.Note{Violation: fmt.Sprintf("number %d is wrong", i)})
	}
	st.note(2*s, record.Note{Violation: "a token went back"})
	got := st.judge().Violations
	if len(got) != keptOfAKind+2 || !slices.Contains(got, "a token went back") || got[len(got)-1] != "and 2 more of those kinds" {
		t.Errorf("%d violations, the last of which is %q", len(got), got[len(got)-1])
	}
}

func TestDeletedEventsAreJudgedByTheirAge(t *testing.T) {
	trimmed := &driftproof.TrimmedError{First: 9}
	for _, c := range []struct {
		retention, age time.Duration
		broken         bool
	}{{100 * s, 101 * s, false}, {100 * s, 85 * s, true}, {0, time.Hour, true}, {time.Hour, 2 * time.Hour, true}} {
		w := newWorld(t)
		w.in.Scenario.History.Retention.Duration, w.in.Servers = c.retention, []string{"door"}
		var v violations
		server := newServer(w.in, "door", w.source, &v)
		server.noteTrimmed(c.age, trimmed)
		server.noteFailure(trimmed, &v)
		if got := v.list(); len(got) != 2 || slices.ContainsFunc(got, func(text string) bool { return strings.HasPrefix(text, report.NotChecked) == c.broken }) {
			t.Errorf("%+v: %q", c, got)
		}
	}
}

func TestOnlyAServerThatGivesNoAnswerIsMerelyNotChecked(t *testing.T) {
	for err, broken := range map[error]bool{errSilent: false, driftproof.ErrUnavailable: false, driftproof.ErrNotFound: true, errors.New("unheard of"): true} {
		w := newWorld(t)
		w.in.Servers = []string{"door"}
		var v violations
		newServer(w.in, "door", w.source, &v).noteFailure(fmt.Errorf("reading: %w", err), &v)
		if got := v.list(); len(got) != 1 || strings.HasPrefix(got[0], report.NotChecked) == broken {
			t.Errorf("%v: %q", err, got)
		}
	}
}

func TestACheckThatCannotBeFinishedKeepsWhatItHasFound(t *testing.T) {
	w := newWorld(t)
	w.note(s, record.Note{Violation: "seen by a reader"})
	w.in.Dirs, w.in.Trail = []string{w.writeRecords()}, new(Trail)
	w.in.Trail.violations.add("seen during the run")
	w.in.Servers = driftprooftest.New(t, driftprooftest.Options{Servers: 3}).Servers() // they lack the pool
	r := new(report.Report)
	err := Run(t.Context(), w.in, r)
	got := strings.Join(r.Violations, "\n")
	if err == nil || !strings.Contains(got, "seen by a reader") || !strings.Contains(got, "seen during the run") || strings.Count(got, "could not be read back") != 3 {
		t.Errorf("%v, with the violations:\n%s", err, got)
	}
}
