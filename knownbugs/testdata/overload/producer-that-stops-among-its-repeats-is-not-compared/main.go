// A named producer stores 20 events. Another process gives that name the same first 16, and a different 17th.
// In the control it goes on to the last.
package main

import (
	"errors"

	"github.com/driftproof/driftproof"
)

func main() {
	startCluster(0)
	cli("inbox", "create", "arrivals", "--partitions", "1")
	publish := func(events string) error {
		producer := must(dial(driftproof.Config{}).NewProducer(bg, "arrivals", driftproof.ProducerOptions{ID: "scans"}))
		for _, event := range []byte("0123456789abcdef" + events) {
			if err := producer.Publish(bg, driftproof.Message{Data: []byte{event}}); err != nil {
				return err
			}
		}
		return nil
	}
	need(publish("abcd"), "the first process")
	second := "aX"
	if control {
		second = "aXcd"
	}
	err := publish(second)
	if errors.Is(err, driftproof.ErrConflict) {
		exit(0, "ok: the second process got a conflict")
	}
	need(err, "the second process")
	exit(1, "BUG: a different event was confirmed under a number that was taken")
}
