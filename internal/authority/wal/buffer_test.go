package wal

import "testing"

func TestTheBufferOfABacklogIsGivenUp(t *testing.T) {
	l := &Log{buffer: make([]byte, 32<<20)}
	write := func(size, times int) {
		for range times {
			l.buffer = l.buffer[:min(size, cap(l.buffer))]
			l.shrinkBuffer()
		}
	}
	for range 5 {
		write(4<<10, 900)
		write(16<<20, 1)
	}
	if l.buffer == nil {
		t.Fatal("it was given up while large writes kept coming")
	}
	if write(4<<10, 1000); l.buffer != nil {
		t.Error("it was kept")
	}
}
