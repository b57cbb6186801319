// A worker's cursor is the count of the items that it has stored. Its source is then created again. In the control it uses ResumeSource.
package main

import (
	"errors"
	"strconv"

	"github.com/driftproof/driftproof"
)

func main() {
	startCluster(0)
	client := dial(driftproof.Config{})
	for _, items := range []string{"ab", "xyz"} {
		lease := must(client.Acquire(bg, "s"))
		if control {
			_, err := driftproof.ResumeSource(lease, driftproof.SourceInfo{History: items, End: uint64(len(items))})
			if errors.Is(err, driftproof.ErrSourceChanged) {
				exit(0, "ok: %v", err)
			}
		} else {
			for n, _ := strconv.Atoi(string(lease.Cursor())); n < len(items); n++ {
				must(lease.Append([]byte(strconv.Itoa(n+1)), []byte{items[n]}))
			}
		}
		need(lease.Release(bg), "a release")
	}
	if stored := must(client.Describe(bg, "s")).Next - 1; stored < 5 {
		exit(1, "BUG: only %d of 5 items were stored, with no error", stored)
	}
	exit(0, "ok: all items were stored")
}
