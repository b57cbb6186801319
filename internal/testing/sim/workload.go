package sim

import (
	"fmt"
	"slices"
)

const pool = "scans"

// Few names, so that workers compete for them.
var namedShards = []string{"a", "b", "plain"}

func (w *world) anyShard() string {
	if w.chance(0.5) {
		return pick(w, namedShards...)
	}
	return fmt.Sprint(pool, "/", w.rand.IntN(int(w.admin.pool.GetShards())))
}

// work has a worker do something at random every so often, in all its lives.
func (k *worker) work() {
	if k.up && k.w.now >= k.pausedUntil {
		k.step(k.act)
	}
	k.w.after(k.w.between(0, 2*k.w.setup.workEvery), k.work)
}

func (k *worker) act() {
	w := k.w
	if k.session.Err() != nil {
		k.open()
	}
	if !k.joined && w.admin.poolExists {
		k.joined = true
		k.session.Join(pool, func(error) {})
	}
	for _, l := range slices.Clone(k.leases) {
		if l.recalled && w.chance(w.setup.politeness) {
			l.Release()
		}
	}
	switch n := w.rand.IntN(200); {
	case n < 100:
		if len(k.leases) > 0 && k.pending < 20 && !w.quiet {
			for l, more := pick(w, k.leases...), true; more; more = w.chance(0.5) {
				k.append(l, 1+w.rand.IntN(3))
			}
		}
	case n < 130:
		k.readTail(w.anyShard())
	case n < 160:
		if len(k.wants) < 3 {
			k.acquire(pick(w, namedShards...), w.chance(0.7))
		}
	case w.healed: // the rest would keep the pool from coming to rest
	case n < 180:
		if len(k.leases) > 0 && w.chance(w.setup.fickleness) {
			pick(w, k.leases...).Release()
		}
	case n < 188:
		if len(k.wants) > 0 {
			want := k.wants[0]
			k.wants = k.wants[1:]
			want.Cancel()
		}
	case n < 194:
		k.core.Connected() // to another door; what the old one holds may still arrive
	case !w.chance(w.setup.fickleness):
	case n < 197:
		k.session.Leave(pool, func(error) { k.joined = false })
	case n < 199:
		k.session.Close()
	default:
		k.session.Abandon()
	}
}
