package lab

import (
	"maps"
	"math"
	"slices"

	"github.com/driftproof/driftproof/internal/testing/lab/report"
)

// spent adds up the usages of some seconds of the timed part.
type spent struct {
	seconds, events                                       float64
	leader, servers, storage, gateways, machines, readers float64 // seconds of CPU
	host, stolen                                          float64 // the same
	written, crossed, packets, readBack                   float64
	rss                                                   uint64 // the most in any second, like the next two
	openFiles                                             int
	diskBytes                                             int64
}

// spentIn covers the seconds from one up to another.
func (r *run) spentIn(timeline []report.Second, from, to int) spent {
	s := spent{seconds: float64(to - from)}
	for _, second := range timeline[from:to] {
		s.events += float64(second.Confirmed)
	}
	for _, u := range r.usages {
		if u.Second < from || u.Second >= to {
			continue
		}
		s.leader += u.ServerCPU[timeline[u.Second].Leader]
		for _, cpu := range u.ServerCPU {
			s.servers += cpu
		}
		s.storage, s.gateways, s.machines, s.readers = s.storage+u.StorageCPU, s.gateways+u.GatewayCPU, s.machines+u.FleetCPU, s.readers+u.ReadersCPU
		s.host, s.stolen = s.host+u.HostCPU, s.stolen+u.StolenCPU
		s.written, s.crossed, s.packets = s.written+float64(u.Written), s.crossed+float64(u.CrossZoneBytes), s.packets+float64(u.Packets)
		s.readBack += float64(u.ReadBack)
		s.rss, s.openFiles, s.diskBytes = max(s.rss, u.RSS), max(s.openFiles, u.OpenFiles), max(s.diskBytes, u.DiskBytes)
	}
	return s
}

func (s spent) nodes() float64 { return s.servers + s.storage + s.gateways }

func (s spent) perEvent(amount float64) float64 { return ratio(amount, s.events) }

func (s spent) cpu() report.CPU {
	micros := func(cpu float64) float64 { return s.perEvent(1e6 * cpu) }
	return report.CPU{
		Servers: micros(s.servers), Leader: micros(s.leader), Storage: micros(s.storage), Gateways: micros(s.gateways),
		Fleet: micros(s.machines), Readers: micros(s.readers),
	}
}

func (s spent) stealPercent() float64 { return ratio(100*s.stolen, s.host) }

func ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return a / b
}

// eachServer covers the timed part, which has so many seconds.
func (r *run) eachServer(seconds int) []report.OneServer {
	byID, each := map[uint64]spent{}, []report.OneServer{}
	for _, u := range r.usages {
		for id, cpu := range u.ServerCPU {
			s := byID[id]
			byID[id] = spent{servers: s.servers + cpu, host: s.host + u.HostCPU, stolen: s.stolen + u.StolenCPU}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(byID)) {
		each = append(each, report.OneServer{ID: id, Cores: byID[id].servers / float64(seconds), StealPercent: byID[id].stealPercent()})
	}
	return each
}

func (r *run) fillUsage(out *report.Report) {
	server, seconds := &out.Server, int(math.Floor(r.scenario.Duration.Seconds()))
	for _, u := range r.usages {
		if u.Second < 0 || u.Second >= len(out.Timeline) {
			continue
		}
		second := &out.Timeline[u.Second]
		second.RSSMiB = max(second.RSSMiB, float64(u.RSS)/mib)
		second.StealPercent = max(second.StealPercent, ratio(100*u.StolenCPU, u.HostCPU))
		server.MaxRSSMiB = max(server.MaxRSSMiB, float64(u.PeakRSS)/mib)
		server.MaxOpenFiles = max(server.MaxOpenFiles, u.OpenFiles)
		server.MaxDiskMiB = max(server.MaxDiskMiB, float64(u.DiskBytes)/mib)
	}
	all := r.spentIn(out.Timeline, 0, seconds)
	server.LeaderCores, server.AllCores = all.leader/all.seconds, all.nodes()/all.seconds
	server.StorageCores, server.GatewayCores = all.storage/all.seconds, all.gateways/all.seconds
	server.FleetCores = (all.machines + all.readers) / all.seconds
	server.CPUMicrosPerEvent, server.WrittenBytesPerEvent = all.perEvent(1e6*all.nodes()), all.perEvent(all.written)
	server.CrossZoneBytesPerEvent, server.PacketsPerEvent = all.perEvent(all.crossed), all.perEvent(all.packets)
	out.CPU, out.Setup.StealPercent = all.cpu(), all.stealPercent()
	server.Each = r.eachServer(seconds)

	for from, stretch := range map[int]*report.Stretch{0: &out.First, seconds - out.Last.Seconds: &out.Last} {
		s := r.spentIn(out.Timeline, from, from+stretch.Seconds)
		stretch.ConfirmedPerS, stretch.CPU, stretch.StealPercent = math.Round(ratio(s.events, s.seconds)), s.cpu(), s.stealPercent()
		stretch.RSSMiB, stretch.OpenFiles, stretch.DiskMiB = float64(s.rss)/mib, s.openFiles, float64(s.diskBytes)/mib
		stretch.ReadBackPerS = math.Round(ratio(s.readBack, s.seconds))
	}
}
