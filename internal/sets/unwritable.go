package sets

import (
	"strings"
	"time"
)

// DiskHangs is the problem of a node whose disk hangs. Nodes of earlier releases report the same words.
const DiskHangs = "its disk has left a call unanswered for more than 3 s"

// DiskHangsAfter is the time that DiskHangs names.
const DiskHangsAfter = 3 * time.Second

// SaysHung reports whether a node's problem is DiskHangs, which a server may follow with the cause.
func SaysHung(problem string) bool { return strings.HasPrefix(problem, DiskHangs) }

// CannotStore reports whether a node gives no receipts for a set, though it may answer.
func (v View) CannotStore(r Report) bool {
	return SaysHung(r.GetProblem()) || strings.HasPrefix(r.Of(v.ID).GetProblem(), "cannot "+StoreBundles+":")
}
