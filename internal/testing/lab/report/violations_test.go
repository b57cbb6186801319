package report

import (
	"fmt"
	"strings"
	"testing"
)

func TestARunThatWasNotCheckedFailsUnderThatName(t *testing.T) {
	r := &Report{Violations: []string{NotChecked + "a server was silent"}}
	var text strings.Builder
	if err := r.WriteText(&text); err != nil || r.ExitCode() != 1 || strings.Contains(text.String(), "VIOLATION") ||
		!strings.Contains(text.String(), "NOT CHECKED") || !strings.HasPrefix(r.Verdict(), "failed") {
		t.Errorf("exit code %d (%v):\n%s", r.ExitCode(), err, &text)
	}
	if r.Violations = append(r.Violations, "lost"); r.Verdict() != "broke a promise" {
		t.Errorf("beside a loss, the verdict is %q", r.Verdict())
	}
}

func TestTheSummaryShowsEachKindOfViolation(t *testing.T) {
	r := new(Report)
	for i := range 10 {
		r.Violations = append(r.Violations, fmt.Sprintf("number %d holds %q", i, strings.Repeat(`x"`, i)))
	}
	r.Violations = append(r.Violations, "a token went back")
	var text strings.Builder
	if err := r.WriteText(&text); err != nil || strings.Count(text.String(), "VIOLATION") != shownOfAKind+1 ||
		!strings.Contains(text.String(), "a token went back") || !strings.Contains(text.String(), "has 7 more") {
		t.Errorf("%v:\n%s", err, &text)
	}
}
