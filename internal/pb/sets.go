package pb

// The values of StorageSet.State.
const (
	SetActive   = "active"
	SetDrained  = "drained"
	SetRemoving = "removing"
	SetRemoved  = "removed"
)

// The values of StorageNodeStatus.Role.
const (
	NodeMember  = "member"
	NodeJoining = "joining"
	NodeLeaving = "leaving"
)

// ErrSetsUnknown stands for an empty list of sets, since every cluster has set 0.
var ErrSetsUnknown = Errorf(Code_CODE_UNAVAILABLE, "the storage sets are unknown, since no server that answers has loaded its data")
