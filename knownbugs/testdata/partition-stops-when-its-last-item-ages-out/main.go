// A worker stores items 1 to 3 of a source, and stops. The source drops them, and gets a fourth. In the control NeverReuses is set.
package main

import (
	"errors"

	"github.com/driftproof/driftproof"
)

func main() {
	startCluster(0)
	client := dial(driftproof.Config{})
	copyItems := func(first, end uint64) error {
		lease := must(client.Acquire(bg, "s"))
		source, err := driftproof.ResumeSource(lease, driftproof.SourceInfo{History: "one", Origin: 1, First: first, End: end, NeverReuses: control})
		if err != nil {
			return err
		}
		for n := source.Next(); n < end; n++ {
			need(source.Send(bg, n, []byte{byte(n)}, random(10)), "a send")
		}
		return lease.Release(bg)
	}
	need(copyItems(1, 4), "the first worker")
	err := copyItems(4, 5)
	if errors.Is(err, driftproof.ErrSourceChanged) {
		exit(1, "BUG: the partition has stopped, though no item was missed: %v", err)
	}
	need(err, "the second worker")
	exit(0, "ok: the second worker went on")
}
