package replica

const hangTellEvery = 5 * beat

// tellOfHang runs every hangTellEvery, to tell the doors of a disk that hangs. A read that has begun on it cannot be
// called back, and keeps its turn from others. So the server says that it lags, and doors ask another what waits here.
// It says so again and again, since no other may have been ready at first.
func (r *Replica) tellOfHang() {
	if hung := r.storage.Hung(); r.doors.diskHangs.Swap(hung) || hung {
		r.announce()
	}
}
