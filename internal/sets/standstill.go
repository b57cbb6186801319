package sets

// CommitsNothing is the problem of a leader whose commit index stands still while entries wait. Doors read it in its status.
const CommitsNothing = "it leads, but no majority has taken its entries for some seconds: check the others' disks, and the network for lost large packets"

// Inquires begins the reason of a leader that serves nothing until it has heard the other nodes. Doors read that too.
const Inquires = "the leader has started without its witness"
