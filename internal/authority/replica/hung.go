package replica

const hangTellEvery = 5 * beat

// tellOfHang runs every hangTellEvery, to tell the doors of a disk that hangs. A read that has begun on it cannot be
// called back. So the server says that it lags, and doors ask another what waits here. It says so again and again, since no
// other may have been ready at first. Such reads also lose their turns, which this server's door needs to pass the answer on.
func (r *Replica) tellOfHang() {
	if hung := r.storage.Hung(); r.doors.diskHangs.Swap(hung) || hung {
		r.readers.RenewTurns()
		r.announce()
	}
}
