// A consumer that prints what it gets.
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/driftproof/driftproof"
)

func main() {
	c, err := driftproof.Dial(context.Background(), driftproof.Config{Lease: 2 * time.Second})
	if err != nil {
		panic(err)
	}
	panic(c.Consume(context.Background(), os.Args[1], func(s *driftproof.Share) error {
		for page, err := range s.Pages(driftproof.PageOptions{}) {
			if err != nil {
				fmt.Println("error", err)
				return err
			}
			for _, e := range page.Events {
				fmt.Println("event", e.Shard, e.Seq)
			}
		}
		return nil
	}))
}
