package pb

import "slices"

// DropBefore removes the page's first events, up to one that is labelled with unixMilli or later. A read
// that follows a stream from a time to come passes each page through it. It returns the time for the
// next page, which is zero once the read has started, since later labels may go back.
func (r *ReadResponse) DropBefore(unixMilli int64) int64 {
	for unixMilli != 0 && len(r.GetEvents()) > 0 {
		if r.Events[0].GetTimeUnixMs() >= unixMilli {
			return 0
		}
		r.Events = r.Events[1:]
	}
	return unixMilli
}

// KeepAbout removes the page's events that have another subject, unless this one is empty.
func (r *ReadResponse) KeepAbout(subject string) {
	if subject != "" && r != nil {
		r.Events = slices.DeleteFunc(r.Events, func(e *Event) bool { return e.GetSubject() != subject })
	}
}
