package storage

import (
	"slices"

	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/locator"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// A feed of a subject asks the locators for so many runs, and fetches them in batches.
const subjectRuns, subjectRunsAtOnce = 1024, 64

// fewInArchive is fewInRun for the archived runs from the feed's place on. It passes over those that a locator rules out.
func (p *pager) fewInArchive(l *layout) error {
	if err := p.locators.Await(p.ctx, l.runs); err != nil {
		return refusedAside(err)
	}
	found, reach, err := p.locators.Subject(p.ctx, l.runs, p.Subject, !p.Fresh, p.at.After, p.Goal, subjectRuns)
	if err != nil {
		return refusedAside(err)
	}
	if i := slices.IndexFunc(found, func(c locator.Candidate) bool { return !l.runs[c.At].Archived }); i >= 0 {
		found, reach = found[:i], l.runs[found[i].At].After
	}
	for len(found) > 0 {
		n := min(len(found), subjectRunsAtOnce)
		if all, err := p.takeBatch(l, found[:n]); !all || err != nil || n < len(found) && p.full() {
			return err
		}
		found = found[n:]
	}
	p.pass(reach, 0)
	return nil
}

// subjectAhead is a run that is being fetched for a subject. Unless its index is whole, that has the pages of the entries.
type subjectAhead struct {
	*ahead
	entries []locator.Entry
	pages   []uint32
	// endMilli is set for a run that is known to lack the subject.
	endMilli int64
}

func (p *pager) takeBatch(l *layout, candidates []locator.Candidate) (all bool, _ error) {
	b := p.newBatch(p.ctx, p.Bytes)
	defer b.close()
	fetched := make([]subjectAhead, len(candidates))
	for i, c := range candidates {
		a := &fetched[i]
		a.ahead = b.start(l.runs[c.At], func(run *ahead) error { return p.openAhead(b, run, a, c, len(l.runs) > catalog.MaxOpen) },
			func(run *ahead, room int) ([]byteRange, int) { return p.blocksAhead(run, a, room) })
	}
	for i := range fetched {
		a := &fetched[i]
		if a.run.After > p.at.After {
			p.pass(a.run.After, 0)
		}
		if came, err := b.await(p.ctx, a.ahead, p.archived); !came || err != nil {
			return false, err // or else the page is past its time
		}
		if a.index == nil {
			p.work += runWork / 8
			p.passRun(a.run, a.endMilli)
		} else if err := p.takeFew(p.seekAhead(a.ahead, a), a.run, a.index.Header().EndMilli); err != nil {
			return false, err
		}
		// What has been fetched is taken, however long that took.
		if p.archived = true; p.at.Through != 0 || p.isFilled() {
			return false, nil
		}
	}
	return true, nil
}

// openAhead finds the parts of a run's index that a subject needs, and reads them.
func (p *pager) openAhead(b *batch, in *ahead, a *subjectAhead, c locator.Candidate, many bool) error {
	if c.Located != nil && c.Entries[0].Page != locator.Many {
		// The node's own index would spare two requests, but opening that reads a hundred times as much.
		a.entries = c.Entries
		for _, e := range c.Entries {
			a.pages = append(a.pages, e.Page)
		}
		a.pages = slices.Compact(a.pages)
		var err error
		if in.index, err = run.OpenPages(in.run.Info, c.Located.Outline, &in.recording, a.pages); err == nil {
			err = p.walk(in, a, func(*run.FileCursor) {})
		}
		if !archiver.IsDamage(err) {
			return err
		}
		a.entries = nil // the node's own index may be sound, and the top's checksum tells what is wrong
	} else if c.Located == nil && (many || !p.catalog.HasIndex(in.run)) {
		// A failure is met again below, where the run is read in full.
		if h, lacks, _ := p.catalog.LacksSubject(in.run, p.Subject, !p.Fresh, &in.recording); lacks {
			a.endMilli = h.EndMilli
			return nil
		}
	}
	if err := b.openWhole(in); err != nil {
		return err
	}
	return p.walk(in, a, func(*run.FileCursor) {})
}

func (p *pager) seekAhead(in *ahead, a *subjectAhead) *run.FileCursor {
	c := in.seek(0, 0)
	if a.entries == nil {
		c.LookUp(p.Subject, !p.Fresh)
	}
	for _, e := range a.entries {
		c.LookAt(slices.Index(a.pages, e.Page), e.At)
	}
	return c
}

// walk visits the spans whose events gather will read.
func (p *pager) walk(in *ahead, a *subjectAhead, visit func(*run.FileCursor)) error {
	c := p.seekAhead(in, a)
	defer c.Close()
	for few := c.BlocksAbout() <= fewBlocks; few && c.NextAbout(); {
		if !c.Span().Trimmed {
			visit(c)
		}
	}
	return c.Err()
}

// blocksAhead counts only an eighth of a block toward the page, which takes few of its events.
func (p *pager) blocksAhead(in *ahead, a *subjectAhead, room int) (ranges []byteRange, bytes int) {
	if room > 0 {
		_ = p.walk(in, a, func(c *run.FileCursor) { ranges = withBlock(ranges, c) }) // it has succeeded before
	}
	for _, r := range ranges {
		bytes += int(r.end-r.offset) / 8
	}
	return ranges, bytes
}
