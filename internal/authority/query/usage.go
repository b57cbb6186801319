package query

import (
	"sync"
	"sync/atomic"
)

// Usage is what the readers with one API key have been sent by this server. Key is 0 in a cluster with no keys.
type Usage struct{ Key, Pages, Bytes uint64 }

// usages has a *usage by the id of each key that has read, until ForgetUsage.
type usages struct{ byKey sync.Map }

type usage struct{ pages, bytes atomic.Uint64 }

// count takes a page, with its size before compression.
func (us *usages) count(key uint64, bytes int) {
	u, ok := us.byKey.Load(key)
	if !ok {
		u, _ = us.byKey.LoadOrStore(key, new(usage))
	}
	u.(*usage).pages.Add(1)
	u.(*usage).bytes.Add(uint64(bytes))
}

// Usages returns that of each key that has read, and always that of key 0, in no order.
func (r *Readers) Usages() (all []Usage) {
	r.usages.byKey.LoadOrStore(uint64(0), new(usage))
	for key, u := range r.usages.byKey.Range {
		all = append(all, Usage{key.(uint64), u.(*usage).pages.Load(), u.(*usage).bytes.Load()})
	}
	return all
}

// ForgetUsage drops that of a key that is revoked.
func (r *Readers) ForgetUsage(key uint64) { r.usages.byKey.Delete(key) }
