package catalog

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
)

// Mark is a fact about the runs that must outlive a restart. It is an empty file, with the fact in its name.
type Mark struct {
	Kind        MarkKind
	Index, Term uint64
}

// MarkKind is the extension of a mark's file.
type MarkKind string

const (
	// Ahead says that runs through Index were made from a log with no term above Term, and that this
	// server has yet to see its own log committed that far.
	Ahead MarkKind = "ahead"
	// Doubt says that runs which end above Index may be of a history that was given up.
	Doubt MarkKind = "doubt"
	// Shortened says that the run which ends at Index was cut out of a longer one, so peers may have merged otherwise.
	Shortened MarkKind = "shortened"
)

const markFormat = "%012d-%d.%s"

func (m Mark) file() string { return fmt.Sprintf(markFormat, m.Index, m.Term, m.Kind) }

func parseMark(name string) (m Mark, ok bool) {
	_, err := fmt.Sscanf(name, "%d-%d.%s", &m.Index, &m.Term, &m.Kind)
	return m, err == nil && m.file() == name && slices.Contains([]MarkKind{Ahead, Doubt, Shortened}, m.Kind)
}

// Marks returns the current marks. The slice never changes.
func (c *Catalog) Marks() []Mark { return *c.marks.Load() }

// FindMark returns the mark of a kind with the lowest index.
func (c *Catalog) FindMark(kind MarkKind) (lowest Mark, ok bool) {
	for _, m := range c.Marks() {
		if m.Kind == kind && (!ok || m.Index < lowest.Index) {
			lowest, ok = m, true
		}
	}
	return lowest, ok
}

// AddMark makes a mark durable.
func (c *Catalog) AddMark(m Mark) error {
	c.marking.Lock()
	defer c.marking.Unlock()
	if slices.Contains(c.Marks(), m) {
		return nil
	}
	f, err := c.fs.Create(path.Join(Dir, m.file()))
	if err == nil {
		err = errors.Join(f.Sync(), f.Close(), c.fs.SyncDir(Dir))
	}
	if err == nil {
		c.marks.Store(new(append(slices.Clone(c.Marks()), m)))
	}
	return err
}

// RemoveMarks durably removes the marks that match.
func (c *Catalog) RemoveMarks(match func(Mark) bool) error {
	if !slices.ContainsFunc(c.Marks(), match) {
		return nil
	}
	c.marking.Lock()
	defer c.marking.Unlock()
	var kept []Mark
	for _, m := range c.Marks() {
		if !match(m) {
			kept = append(kept, m)
		} else if err := c.fs.Remove(path.Join(Dir, m.file())); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	c.marks.Store(&kept)
	return c.fs.SyncDir(Dir)
}
