package pb

// The values of ClusterStatus.Totals.
const (
	TotalsCurrent   = "current"
	TotalsLastKnown = "last_known"
	TotalsUnknown   = "unknown"
)
