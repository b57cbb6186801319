package bundler

import (
	"bytes"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A bundle is stored before apply finds an append to be a repeat. So an append that a paused door or the network has held
// could put erased events on disk again. Nothing bounds how long a proxy holds one. So once the cluster has had an erasure, a door
// has a server screen each bundle's heads first, and answers such appends without storing them.

// screenIfDue needs the pipeline's lock.
func (s *storing) screenIfDue(b *bundle) {
	erasure := s.bundler.layout.Load().erasure
	if b.asking || b.clearFor == erasure {
		return
	}
	b.asking = true
	go func() {
		statuses := s.screen(b)
		if statuses == nil {
			return // the door is closing
		}
		anyLeft := s.takeOut(b, statuses)
		s.pipelineMu.Lock()
		if b.asking, b.clearFor = false, erasure; !anyLeft {
			s.held = slices.DeleteFunc(s.held, func(held *bundle) bool { return held == b })
		}
		s.release()
		s.pipelineMu.Unlock()
		if !anyLeft {
			_ = b.Answered(nil) // every append has its status
		}
	}()
}

// screen asks until a server has answered, as a bundle waits for a leader.
func (s *storing) screen(b *bundle) []byte {
	var builder wire.BundleBuilder
	for _, a := range s.unpack(b, false) {
		builder.Add(&a.Append, nil)
	}
	ctx, heads := s.bundler.ctx, builder.AppendHeads(nil)
	for replied := make(chan []byte, 1); ; {
		s.bundler.cfg.Upstream.Queries.Add(&pb.Request{Body: &pb.Request_Screen{Screen: heads}}, func(response []byte) { replied <- bytes.Clone(response) })
		select {
		case <-ctx.Done():
			return nil
		case coded := <-replied:
			if resp := new(pb.Response); wire.ParseMessage(coded, resp) == nil && len(resp.GetScreened()) == builder.Len() && resp.GetError() == nil {
				return append([]byte{}, resp.GetScreened()...)
			}
		}
		if clock.Sleep(ctx, s.bundler.cfg.Clock, wire.Beat) != nil {
			return nil
		}
	}
}

// takeOut packs a bundle again without the appends that have a status, and reports whether any is left.
func (s *storing) takeOut(b *bundle, statuses []byte) (anyLeft bool) {
	left := bytes.Count(statuses, []byte{0})
	if left == len(statuses) {
		return true
	}
	appends := s.unpack(b, true)
	if len(appends) != len(statuses) {
		return true
	}
	if b.screened = withScreened(b.screened, statuses); left == 0 {
		return false
	}
	for i, a := range appends {
		if statuses[i] == 0 {
			b.builder.Add(&a.Append, a.Coded)
		}
	}
	s.code(b)
	return true
}

// unpack returns a packed bundle's appends, which point into it.
func (s *storing) unpack(b *bundle, withEvents bool) []Tagged {
	heads, body := b.heads.Bundle, b.stored
	if s.set == 0 {
		heads, body = b.entry[wire.EntryHeader:], b.entry[wire.EntryHeader:]
	}
	var withSecrets, whole wire.Bundle
	var events []byte
	err := withSecrets.Parse(heads)
	if err == nil && withEvents {
		if err = whole.Parse(body); err == nil {
			events, err = whole.Events(nil)
		}
	}
	if err != nil {
		return nil // apply refuses such a bundle too
	}
	appends := make([]Tagged, len(withSecrets.Appends))
	for i := range appends {
		if appends[i].Append = withSecrets.Appends[i]; withEvents {
			size := whole.Appends[i].Size
			appends[i].Coded, events = events[:size], events[size:]
		}
	}
	return appends
}

// withScreened fills the places that screening left open with the statuses of the appends that went on.
func withScreened(screened, statuses []byte) []byte {
	if screened == nil {
		return statuses
	} else if bytes.Count(screened, []byte{0}) != len(statuses) {
		return nil
	}
	all := slices.Clone(screened)
	for i := range all {
		if all[i] == 0 {
			all[i], statuses = statuses[0], statuses[1:]
		}
	}
	return all
}
