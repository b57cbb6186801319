package wire

import "github.com/driftproof/driftproof/internal/pb"

// IsStamped reports whether a request is an administrative command, which needs a stamp so that a late
// or repeated copy of it is harmless.
func IsStamped(r *pb.Request) bool {
	switch r.GetBody().(type) {
	case *pb.Request_PutRetention, *pb.Request_PutPool, *pb.Request_SetPoolState, *pb.Request_Seek, *pb.Request_Skip, *pb.Request_Trim, *pb.Request_Reopen, *pb.Request_PreferZones, *pb.Request_Revoke,
		*pb.Request_DeletePool, *pb.Request_ShrinkPool, *pb.Request_ResizeGroup, *pb.Request_CreateKey, *pb.Request_RevokeKey, *pb.Request_LimitKey, *pb.Request_Member, *pb.Request_ChangeSets, *pb.Request_ChangeArchive, *pb.Request_RaiseVersion:
		return true
	}
	return false
}

// NamesNumber reports whether a command names an event by its number, which a recovery may give to another.
func NamesNumber(r *pb.Request) bool {
	return r.GetTrim() != nil || len(r.GetSeek().GetCursor()) > 0 || r.GetSkip().GetEvent() != nil
}

// Lapsed refuses such a command if it is from before a recovery.
func Lapsed() error {
	return pb.Errorf(pb.Code_CODE_REFUSED, "the cluster has been recovered since this command was given, and it may or may not have taken effect: check the stream's events before you repeat it")
}

// IsVouch reports whether a request is a vouch.
func IsVouch(r *pb.Request) bool { return r.GetMember().GetAction() == pb.MemberRequest_ACTION_VOUCH }

// StampRequestFor returns the request that gets a command its stamp. A vouch is given when there is no
// leader to give out stamps, so its stamp is the incarnation of the server that it is for.
func StampRequestFor(command *pb.Request) *pb.Request {
	if IsVouch(command) {
		return &pb.Request{Body: &pb.Request_Incarnation{Incarnation: &pb.IncarnationRequest{Server: command.GetMember().GetMember().GetId()}}}
	}
	return &pb.Request{Body: &pb.Request_TakeStamp{TakeStamp: &pb.StampRequest{}}}
}

// TrimOfLostHistory refuses a trim whose mark is of a history that was given up.
func TrimOfLostHistory(shard string, before uint64) error {
	return pb.Errorf(pb.Code_CODE_REFUSED, "the mark is of a history that the cluster has given up, so the numbers of %q below %d may now belong to other events: "+
		"read the stream again before you trim it", shard, before)
}
