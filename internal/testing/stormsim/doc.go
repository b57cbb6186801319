// Package stormsim simulates overloads. It runs thousands of clients, some gateways and three servers in one goroutine and in
// virtual time, and charges the nodes for CPU. A seed replays exactly. See journal/storm-simulation.md.
//
// The decisions are the product's own code:
//
//	client  holder.Core, driver.Doors and dial.Finder
//	door    bundler.Bundler, the queues of package upstream and door.HandshakePace
//	server  consensus.Core with its log and package health, lanes.Lanes and state.Machine
//
// What has goroutines or sockets is modelled. Each model is in a file named model_*.go, which says what it stands for and
// what it leaves out. A change to the protocol must be made there too.
//
// Only adapter.go and model_client*.go know how the client is built.
package stormsim
