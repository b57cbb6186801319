package storage

import (
	"context"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/catalog"
)

func TestAnAgeLimitAmongRecentRunsNeedsNoOldObject(t *testing.T) {
	t.Parallel()
	o := newOldSet(t, 1000, 800)
	o.history.grow(60)
	o.settle()
	runs := o.runs()
	last, err := o.header(runs[len(runs)-1])
	must(t, err)
	for _, r := range runs {
		if r.Archived {
			must(t, o.objects.Remove(catalog.Run{Info: r.Info}.File()))
		}
	}
	o.shut()
	o.open()
	o.apply()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	const age = time.Millisecond
	trims := 0
	err = o.node.node.Set(0).Expire(ctx, o.latest(), Retention{Streams: 30, First: o.history.first, Limit: func(wire.ShardID) Limit { return Limit{Age: age} },
		Since: time.Duration(last.StartMilli)*time.Millisecond + age, Now: time.Duration(last.EndMilli)*time.Millisecond + age,
		Trim: func(wire.ShardID, wire.Seq) error { trims++; return nil }})
	if err != nil || trims == 0 {
		t.Errorf("the sweep gave %d trims: %v", trims, err)
	}
}

func TestALocalRunIsReclaimedBeforeTheArchiveIsAsked(t *testing.T) {
	t.Parallel()
	o := newOldSet(t, 1000, 200)
	o.history.grow(60)
	o.settle()
	o.shut()
	o.open()
	o.apply()
	hasEvents := func(r catalog.Run) bool { return !r.Archived && r.Events > 0 }
	if o.countRuns(hasEvents) == 0 {
		t.Fatal("it has no local run")
	}
	o.history.trimAll()
	answer, ended := make(chan struct{}), make(chan struct{})
	o.bucket.beforeGet.Store(new(func(string) { <-answer }))
	defer func() { close(answer); <-ended }()
	go func() {
		defer close(ended)
		_ = o.tidy(Trims{First: o.history.first, Last: o.history.lastTrim(), Lead: true}, JobReclaim) // the silent store may fail it
	}()
	for deadline := time.Now().Add(time.Minute); o.countRuns(hasEvents) > 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the local runs still have their events")
		}
	}
}
