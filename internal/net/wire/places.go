package wire

import "github.com/driftproof/driftproof/internal/pb"

// A door and a server each bound their unanswered queries by the same rule. A query counts for one place, and one more for
// each placeBytes. Below CalmPlaces in all, any is taken. Above, only those of a connection that has few are, and the rest of
// MaxQueries is kept for sessions and for the doors themselves. A server with little memory has less of each.
const (
	MaxQueries = 1 << 18
	CalmPlaces = MaxQueries / 2
	placeBytes = 4 << 10
	fewPlaces  = 256
)

// Places returns what a query counts for, from its coded size and its ItemCost together.
func Places(bytes int) int { return 1 + bytes/placeBytes }

// HasPlace reports whether a reader's query is taken while so many places of the most are, in all and by its own connection.
func HasPlace(req *pb.Request, most, all, own int) bool {
	limit := most * 3 / 4
	if changes := req.GetChanges(); changes != nil && changes.GetWaitMs() == 0 { // a lease depends on it
		limit = most * 7 / 8
	}
	return all < limit && (all < most/2 || own < fewPlaces)
}
