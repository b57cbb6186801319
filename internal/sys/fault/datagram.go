package fault

// Arrive calls deliver when a datagram from the far side gets through. Across a partition that is never.
func (inj *Injector) Arrive(far Side, deliver func()) {
	inj.carry(deliver, func(n Network) bool { return n.CutIn.covers(far) })
}

// Leave is Arrive for a datagram to the far side.
func (inj *Injector) Leave(far Side, send func()) {
	inj.carry(send, func(n Network) bool { return n.CutOut.covers(far) })
}

// Clear reports whether Arrive and Leave would pass a datagram at once.
func (inj *Injector) Clear(far Side) bool {
	if inj == nil {
		return true
	}
	n := inj.net()
	return n.Delay == 0 && !n.CutIn.covers(far) && !n.CutOut.covers(far)
}

func (inj *Injector) carry(pass func(), cut func(Network) bool) {
	if inj == nil {
		pass()
		return
	}
	switch n := inj.net(); {
	case cut(n):
	case n.Delay > 0:
		after(n.Delay, func() { go pass() })
	default:
		pass()
	}
}
