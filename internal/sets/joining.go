package sets

// HasServersEvents reports whether a server that joins the others has copied every set that they hold. That leaves out
// a set that is still being removed into theirs, whose own nodes are kept until every server has it.
//
// The server need not reach the archive. A vote frees no disk: a change of members ends, and StillNeeded answers, only on the
// word of nodes that have opened the archived runs' objects.
func HasServersEvents(server uint64, views []View, r Report) bool {
	for _, v := range views {
		m, own := Find(Target(v), server), r.Of(v.ID)
		if v.followsServers() && (m == nil || !v.HasCopy(m, r) || !v.hasCopied(own) && own.GetCopied() < v.ChangeBegan) {
			return false
		}
	}
	return true
}
