// A worker stores items 1 to 3, and sees the source drop them. An outdated server then tells it that the source ends after item 1,
// and the next worker gets the true answer. In the control no outdated server answers.
package main

import (
	"errors"

	"github.com/driftproof/driftproof"
)

func main() {
	startCluster(0)
	client := dial(driftproof.Config{})
	info := func(first, end uint64) driftproof.SourceInfo {
		return driftproof.SourceInfo{History: "one", Origin: 1, First: first, End: end}
	}
	lease := must(client.Acquire(bg, "s"))
	source := must(driftproof.ResumeSource(lease, info(1, 4)))
	for n := source.Next(); n < 4; n++ {
		need(source.Send(bg, n, []byte{byte(n)}, random(10)), "a send")
	}
	identify := func(n uint64) ([]byte, error) { return []byte{byte(n)}, nil }
	need(source.Check(info(4, 4), identify), "a check")
	if !control {
		_ = source.Check(info(1, 2), identify) // this grant may fail
	}
	need(lease.Release(bg), "the release")
	_, err := driftproof.ResumeSource(must(client.Acquire(bg, "s")), info(4, 5))
	if errors.Is(err, driftproof.ErrSourceChanged) {
		exit(1, "BUG: the partition has stopped, though no item was missed: %v", err)
	}
	need(err, "the second worker")
	exit(0, "ok: the second worker went on")
}
