package wire

import "time"

// MinSpread is the least time over which a Welcome has a door's clients spread the moves that they make by choice.
const MinSpread = time.Second
