package scenario

import (
	"cmp"
	"errors"
	"time"
)

// UDP is what the network does to the datagrams between workers and doors, each way. The zero value is nothing.
type UDP struct {
	Blocked bool    `toml:"blocked,omitempty"`
	Loss    float64 `toml:"loss,omitempty"`    // a share
	Reorder float64 `toml:"reorder,omitempty"` // a share
	MTU     int     `toml:"mtu,omitempty"`     // bytes of an IP packet
	// RebindEvery is how often each socket's address changes.
	RebindEvery Duration `toml:"rebind_every,omitempty"`
}

func (u UDP) validate(key string) error {
	return errors.Join(
		within(key+".loss", u.Loss, 0, 1),
		within(key+".reorder", u.Reorder, 0, 1),
		within(key+".mtu", cmp.Or(u.MTU, 1500), 68, 65535),
		within(key+".rebind_every", cmp.Or(u.RebindEvery.Duration, time.Second), 10*time.Millisecond, 24*time.Hour),
	)
}

// And returns a path that goes through both.
func (u UDP) And(o UDP) UDP {
	either := func(a, b float64) float64 { return a + b - a*b }
	return UDP{
		Blocked: u.Blocked || o.Blocked, Loss: either(u.Loss, o.Loss), Reorder: either(u.Reorder, o.Reorder),
		MTU: leastSet(u.MTU, o.MTU), RebindEvery: Duration{leastSet(u.RebindEvery.Duration, o.RebindEvery.Duration)},
	}
}

func leastSet[T int | time.Duration](a, b T) T { return min(cmp.Or(a, b), cmp.Or(b, a)) }
