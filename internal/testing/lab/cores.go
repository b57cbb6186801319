package lab

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/driftproof/driftproof/internal/testing/lab/fleet"
)

// cores says where a host's processes may run.
type cores struct {
	all         []int // those that driftlab itself was given
	forGateways int   // how many of them the gateways have to themselves, or 0

	mu    sync.Mutex
	taken int // percent
}

// setGatewayCores follows the layout.
func (h *host) setGatewayCores() error {
	n := h.scenario.Cluster.GatewayCores
	if n == 0 || len(h.own(gatewayRole)) == 0 {
		return nil
	}
	if n >= len(h.cores.all) {
		return fmt.Errorf("cluster.gateway_cores is %d, which leaves none of this host's %d cores for the rest", n, len(h.cores.all))
	}
	h.cores.forGateways = n
	return nil
}

// of returns those that a role has while no fault takes any.
func (c *cores) of(r role) []int {
	if r == gatewayRole && c.forGateways > 0 {
		return c.all[:c.forGateways]
	}
	return c.all[c.forGateways:]
}

// left is of, less the share that faults have taken. It needs c.mu.
func (c *cores) left(r role) []int {
	own := c.of(r)
	left := int(math.Round(float64(len(own)*(100-c.taken)) / 100))
	return own[:min(max(left, 1), len(own))]
}

// coresOf spreads the machines that have many connections. Two that fall behind on one core never sleep again, and
// Linux then leaves them together for hundreds of milliseconds. It needs h.cores.mu.
func (h *host) coresOf(p *process) []int {
	left, machines := h.cores.left(p.role), h.own(machineRole)
	if p.role != machineRole || !fleet.HasManyConnections(h.scenario.Fleet) || len(machines) > len(left) {
		return left
	}
	first := slices.Index(machines, p) * len(left) / len(machines)
	return slices.Concat(left, left)[first:][:min(machineThreads(len(machines), false), len(left))]
}

// takeCores keeps every process off a share of its cores. They come back at the end of the timed part at the latest.
func (h *host) takeCores(ctx context.Context, o *occurrence) error {
	percent := int(math.Round(100 * o.Share))
	err := h.shiftCores(percent)
	sleepUntil(ctx, h.start().Add(min(o.until, h.scenario.Duration.Duration)))
	return errors.Join(err, h.shiftCores(-percent))
}

func (h *host) shiftCores(percent int) error {
	h.cores.mu.Lock()
	defer h.cores.mu.Unlock()
	h.cores.taken += percent
	return each(h.own(allRoles...), func(p *process) error {
		if pid, _ := p.state(); pid != 0 {
			return confine(pid, h.coresOf(p))
		}
		return nil
	})
}
