package query

// MovePosition makes a position of one cluster good in another that was restored from its backup. Log indexes and service
// time go on in the new cluster, so that is right for a position which the backup itself holds. One that was kept elsewhere may be
// past the backup. Any other bytes come back unchanged.
func MovePosition(cursor []byte, from, to string) []byte {
	var p position
	if p.read(cursor) != nil || cursor[0] == 1 || p.Cluster != clusterSum(from) {
		return cursor
	}
	p.Cluster = clusterSum(to)
	return p.encode()
}
