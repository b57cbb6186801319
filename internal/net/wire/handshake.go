package wire

import "time"

// LongestHandshakeWait is how long a TLS handshake may wait for its turn before the door hangs up. In a longer queue, each would
// have its turn just as its client gave up, and none would end.
const LongestHandshakeWait = 6 * time.Second
