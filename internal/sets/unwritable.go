package sets

import (
	"strings"
	"time"
)

// DiskHangs is the problem of a node whose disk hangs. Nodes of earlier releases report the same words.
const DiskHangs = "its disk has left a call unanswered for more than 3 s"

// DiskHangsAfter is the time that DiskHangs names.
const DiskHangsAfter = 3 * time.Second

// CannotStore reports whether a node gives no receipts for a set, though it may answer.
func (v View) CannotStore(r Report) bool {
	return r.GetProblem() == DiskHangs || strings.HasPrefix(r.Of(v.ID).GetProblem(), "cannot "+StoreBundles+":")
}
