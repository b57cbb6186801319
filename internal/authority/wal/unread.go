package wal

import (
	"errors"
	"maps"
)

// A failed read says nothing about what the disk holds. The log treats such bytes as damaged, so that another
// server repairs them, but it neither writes over them nor forgets where they lie. See journal/failed-reads.md.

var errUnreadable = errors.New("wal: the disk fails to read part of the log (input/output error), and no other server is known to have a copy, so nothing was changed. " +
	"Check the disk, and start the server again. If the error lasts, copy the data folder with a tool that skips bad sectors, such as ddrescue, and start on the copy")

// unreadEntry is where an entry lies whose read has failed, and what its place was changed to.
type unreadEntry struct{ lies, marked place }

// Reread tries the entries again whose reads have failed, and reports whether any is no longer damaged.
func (l *Log) Reread() (cured bool) {
	l.mu.Lock()
	maps.DeleteFunc(l.unread, func(index uint64, e unreadEntry) bool { return !l.isMarked(index, e) })
	unread := maps.Clone(l.unread)
	l.mu.Unlock()
	for index, e := range unread {
		buffer, failed, err := l.readSpan(nil, []place{e.lies})
		if err != nil || failed > 0 {
			continue
		}
		first, _ := e.lies.sectors()
		_, sound := e.lies.verify(buffer, first)
		l.mu.Lock()
		if l.isMarked(index, e) {
			if delete(l.unread, index); sound {
				*l.placeOf(index), cured = e.lies, true
			}
		}
		l.mu.Unlock()
	}
	return cured
}

// isMarked reports whether an entry has been neither repaired nor dropped since its read failed. It needs l.mu.
func (l *Log) isMarked(index uint64, e unreadEntry) bool {
	return index > l.terms.base && index <= l.terms.last && *l.placeOf(index) == e.marked && l.unread[index] == e
}
