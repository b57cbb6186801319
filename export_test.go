package driftproof

// DialWithClock lets a test give one client a faulty clock.
var DialWithClock = dialWithClock
