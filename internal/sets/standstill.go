package sets

// CommitsNothing is the problem of a leader whose commit index stands still while entries wait. Doors read it in its status.
const CommitsNothing = "it leads, but no majority has taken its entries for some seconds: check the others' disks, and the network for lost large packets"
