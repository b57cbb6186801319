package consensus

// LeadsIn reports whether this server is the leader of the term now. A View may be a moment behind.
func (n *Node) LeadsIn(term uint64) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.core.leading() && n.core.state.Term == term
}
