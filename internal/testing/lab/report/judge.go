package report

import (
	"fmt"
	"strings"
)

// Tmpfs is the file system whose syncs cost nothing, so that a run on it meets no bound on time.
const Tmpfs = "tmpfs"

// Expect adds to Missed if a field is not within its bounds, either of which may be nil.
func (r *Report) Expect(field string, low, high *float64) {
	value := r.Numbers()[field]
	group, _, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(field, "first."), "last."), ".")
	timed := (strings.HasSuffix(group, "_ms") || strings.HasSuffix(group, "_s") || group == "rebuild" || group == "overload") && !strings.HasSuffix(field, ".count")
	switch {
	case timed && r.Setup.Filesystem == Tmpfs:
		r.Missed = append(r.Missed, fmt.Sprintf("%s does not count, since the data was on tmpfs", field))
	case low != nil && value < *low:
		r.Missed = append(r.Missed, fmt.Sprintf("%s is %s, below %s", field, number(value), number(*low)))
	case high != nil && value > *high:
		r.Missed = append(r.Missed, fmt.Sprintf("%s is %s, above %s", field, number(value), number(*high)))
	}
}

// ExitCode is 1 after a violation, even one that is only NotChecked, 3 if only a bound was missed, and otherwise 0.
func (r *Report) ExitCode() int {
	switch {
	case len(r.Violations) > 0:
		return 1
	case len(r.Missed) > 0:
		return 3
	}
	return 0
}

// Verdict says the same in words.
func (r *Report) Verdict() string {
	if r.ExitCode() == 1 && !r.brokeAPromise() {
		return "failed, since not every promise could be checked"
	}
	return map[int]string{0: "passed", 1: "broke a promise", 3: "kept every promise, but missed a bound"}[r.ExitCode()]
}

// Name is such as "kill leader".
func (f Fault) Name() string { return strings.TrimSpace(f.Do + " " + f.Target) }
