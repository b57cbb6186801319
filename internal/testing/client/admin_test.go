package client_test

import (
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
)

func TestKeysAreListedOverSeveralPages(t *testing.T) {
	ctx, cluster := start(t, driftprooftest.Options{Secure: true})
	admin := cluster.Client().Admin()
	want := len(must(admin.Keys(ctx))(t)) + 1100
	var creators errgroup.Group
	creators.SetLimit(100)
	for i := range 1100 {
		creators.Go(func() error {
			_, _, err := admin.CreateKey(ctx, driftproof.Key{Name: fmt.Sprint("key-", i), Role: driftproof.RoleRead})
			return err
		})
	}
	check(t, creators.Wait())
	keys, distinct := must(admin.Keys(ctx))(t), map[driftproof.Key]bool{}
	for _, k := range keys {
		distinct[k] = true
	}
	if len(keys) != want || len(distinct) != want {
		t.Errorf("it listed %d keys, %d of them distinct, and there are %d", len(keys), len(distinct), want)
	}
}
