package sets

// HasServersEvents reports whether a server that joins the others has copied every set that they hold. That leaves out
// a set that is still being removed into theirs, whose own nodes are kept until every server has it.
func HasServersEvents(server uint64, views []View, r Report) bool {
	for _, v := range views {
		if m := Find(Target(v), server); v.OnServers && !v.Removing && (m == nil || !v.HasCopy(m, r) || !v.hasCopied(r.Of(v.ID))) {
			return false
		}
	}
	return true
}
