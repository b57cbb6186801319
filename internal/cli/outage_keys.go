package cli

import (
	"errors"
	"strconv"
	"strings"

	"github.com/driftproof/driftproof/internal/authority/replica"
)

// outageKeysFlag says which keys a server trusts while it reaches no majority.
type outageKeysFlag struct {
	OutageKeys []string `env:"DRIFTPROOF_OUTAGE_KEYS" placeholder:"ID" help:"The keys that get the status, the metrics, stale reads, profiles and a vouch while the server reaches no majority, and so cannot know of a revoke, or 'all'. The oldest admin key may also see the status and the metrics and vouch, unless this is 'none'."`
}

func (f outageKeysFlag) outageKeys() (keys replica.OutageKeys, _ error) {
	for word := range strings.FieldsSeq(strings.Join(f.OutageKeys, " ")) { // a config file's list comes with spaces
		switch id, err := strconv.ParseUint(word, 10, 64); {
		case word == allKeys:
			keys.All = true
		case word == "none":
			keys.NoAdmin = true
		case err != nil || id == 0:
			return keys, misuse(errors.New("--outage-keys takes 'all', 'none', or ids as `driftproof key list` shows them, not names or secrets"))
		default:
			keys.IDs = append(keys.IDs, id)
		}
	}
	return keys, nil
}
