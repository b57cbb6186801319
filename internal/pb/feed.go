package pb

// Gap returns the error for a caller who did not ask to skip trimmed events, or nil if the page passed over none.
func (r *FeedResponse) Gap() error {
	if len(r.GetMissed()) == 0 {
		return nil
	}
	m := r.GetMissed()[0]
	gap := Errorf(Code_CODE_TRIMMED,
		"events of %q below %d were trimmed before the feed reached them: to go on without them, skip trimmed events", m.GetShard(), m.GetBefore())
	gap.First = m.GetBefore()
	return gap
}
