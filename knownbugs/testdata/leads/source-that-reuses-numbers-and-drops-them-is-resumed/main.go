// A worker that copies a source to the shard s. Its arguments are a door, the number of the source's oldest item, and the items.
package main

import (
	"context"
	"log"
	"os"
	"strconv"

	"github.com/driftproof/driftproof"
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	ctx := context.Background()
	first, items := must(strconv.ParseUint(os.Args[2], 10, 64)), os.Args[3:]
	end := first + uint64(len(items))
	lease := must(must(driftproof.Dial(ctx, driftproof.Config{Addrs: os.Args[1:2]})).Acquire(ctx, "s"))
	source := must(driftproof.ResumeSource(lease, driftproof.SourceInfo{History: "the same", Origin: 1, First: first, End: end}))
	for n := source.Next(); n < end; n++ {
		item := []byte(items[n-first])
		must(n, source.Send(ctx, n, item, item))
	}
	must(end, lease.Release(ctx))
}
