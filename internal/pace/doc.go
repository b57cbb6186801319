// Package pace has both ends of the rule by which a door sets the pace of its clients' appends to one storage set. It has no clock,
// and knows nothing of leases or sockets. All sizes are in wire.Cost.
//
// Every answer carries a credit, which bounds a client's bytes, and a pause, which bounds its packets. A Governor derives
// them from the delays at its door, and a Sender obeys them. So a backlog waits in the clients, where it costs nothing and makes large
// packets, and renewals find the way clear. See journal/the-door-sets-the-pace.md.
// A Sender adds a pause of its own for a queue that only it can see.
//
// Admission does the same for renewals and new workers.
//
// testdata/sender.txt has recorded cases of the Sender, for clients in other languages.
package pace
