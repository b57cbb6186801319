package check

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/driftproof/driftproof/internal/testing/lab/report"
)

// keptOfAKind bounds the texts in memory, since one bug can break millions of events.
const keptOfAKind = 1000

// violations keeps the whole text of each.
type violations struct {
	mu     sync.Mutex
	texts  []string
	counts map[string]int // by kind
}

// add notes a broken promise. Its format is its kind.
func (v *violations) add(format string, args ...any) { v.addOfKind(format, format, args...) }

// notChecked notes that the lab could not tell whether a promise was kept, which also fails the run.
func (v *violations) notChecked(format string, args ...any) { v.add(report.NotChecked+format, args...) }

func (v *violations) addOfKind(kind, format string, args ...any) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.counts == nil {
		v.counts = map[string]int{}
	}
	if v.counts[kind]++; v.counts[kind] <= keptOfAKind {
		v.texts = append(v.texts, fmt.Sprintf(format, args...))
	}
}

func (v *violations) list() []string {
	list := slices.Sorted(slices.Values(v.texts))
	more := map[bool]int{} // by whether they were only not checked
	for kind, n := range v.counts {
		more[strings.HasPrefix(kind, report.NotChecked)] += max(n-keptOfAKind, 0)
	}
	if more[false] > 0 {
		list = append(list, fmt.Sprintf("and %d more of those kinds", more[false]))
	}
	if more[true] > 0 {
		list = append(list, fmt.Sprintf(report.NotChecked+"%d more of those kinds", more[true]))
	}
	return list
}

// unreadError means that no server could be read to its end. It has the reasons, and all that was found wrong on the way.
type unreadError struct{ violations []string }

func (e *unreadError) Error() string {
	return "no server could be read back: " + strings.Join(e.violations, "; ")
}
