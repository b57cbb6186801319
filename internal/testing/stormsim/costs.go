package stormsim

import "time"

// Costs are the CPU times that the nodes are charged. journal/storm-simulation.md says which were measured, and which fitted.
type Costs struct {
	// Switch is for a core that turns to another process, and Round for a door's look at its sockets.
	Switch, Round time.Duration
	// These are for a client's packets at a door. Record comes on top of a read or a write, for each TLS record.
	Read, Write, Record, DatagramIn, DatagramOut time.Duration
	// A connection costs Accept, Handshake and Greeting to make, and Close to end. Opening is for a path, and Bulletin for making and signing one.
	Accept, Handshake, Greeting, Close, Opening, Bulletin time.Duration
	// These are a door's, besides the packets. Seal is for a renewal by datagram, whose key the door must derive.
	DoorRequest, Seal, DoorAppend, DoorEvent, Bundle time.Duration
	// Message is for each read or write between nodes, and Kilobyte for what passes any socket or goes to the log.
	Message, Kilobyte time.Duration
	// These are each server's. ApplyJob is for waking all that follows a commit.
	LogWrite, ApplyJob, ApplyRequest, ApplyAppend, ApplyEvent time.Duration
	// Respond is what the leader spends more on a request, to check it and to answer.
	Respond time.Duration
	// Collection is the mean of the bursts in which a process collects garbage. Together they take a twentieth of its CPU.
	Collection time.Duration
	// Sync is no CPU time, but the mean wait for the disk. Its distribution is exponential.
	Sync time.Duration
}

const us = time.Microsecond

// DefaultCosts are those of a shared virtual machine with a slow disk, with TLS.
func DefaultCosts() Costs {
	return Costs{
		Switch: 50 * us, Round: 10 * us,
		Read: 13 * us, Write: 35 * us, Record: us, DatagramIn: 6 * us, DatagramOut: 10 * us,
		Accept: 150 * us, Handshake: 620 * us, Greeting: 100 * us, Close: 50 * us, Opening: 80 * us, Bulletin: 60 * us,
		DoorRequest: 15 * us, Seal: 5 * us, DoorAppend: 300 * time.Nanosecond, DoorEvent: 700 * time.Nanosecond, Bundle: 5 * us,
		Message: 25 * us, Kilobyte: us,
		LogWrite: 250 * us, ApplyJob: 100 * us, ApplyRequest: 6 * us, ApplyAppend: 200 * time.Nanosecond, ApplyEvent: 400 * time.Nanosecond,
		Respond: 7 * us, Collection: 25 * time.Millisecond, Sync: 8 * time.Millisecond,
	}
}

// scaled returns the costs for workers that each stand for so many. Those of the nodes' rounds stay as they are.
func (c Costs) scaled(by int) Costs {
	for _, cost := range []*time.Duration{&c.Read, &c.Write, &c.Record, &c.DatagramIn, &c.DatagramOut, &c.Accept, &c.Handshake, &c.Greeting, &c.Close,
		&c.Opening, &c.Bulletin, &c.DoorRequest, &c.Seal, &c.DoorAppend, &c.DoorEvent, &c.Kilobyte, &c.ApplyRequest, &c.ApplyAppend, &c.ApplyEvent, &c.Respond} {
		*cost *= time.Duration(by)
	}
	return c
}

func (c *Costs) ofBytes(n int) time.Duration { return c.Kilobyte * time.Duration(n) / 1000 }
