package pb

import (
	"math"
	"time"
)

// MaxAge returns the rule's age, or the most whole milliseconds that a duration holds if it is longer.
func (x *RetentionRule) MaxAge() time.Duration {
	return time.Duration(min(x.GetMaxAgeMs(), math.MaxInt64/uint64(time.Millisecond))) * time.Millisecond
}
