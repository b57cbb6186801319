package consensus

import (
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/health"
	"github.com/driftproof/driftproof/internal/pb"
)

// Kind says what a Message is. The comments name the fields that it uses beyond Raft's.
type Kind uint8

// Raft's messages.
const (
	// KindAppend with Reject set says that the sender has nothing before Index but a snapshot.
	KindAppend Kind = 1 + iota
	KindAppended
	// KindHeartbeat has the term of entry Commit in LogTerm, and Beat, Matched and Snapshot. Entry Index
	// is the last committed. With Echo, it is instead one that was proposed after the leader heard that
	// nonce, and is committed.
	KindHeartbeat
	// KindHeartbeatReply has in Hint a damaged entry that the sender cannot repair or drop, or zero.
	// Beat is how many bytes of the latest large append had come when that was last seen unfinished.
	// Matched is the sender's health.Place.Doors and, above its 32 bits, OldDoors.
	KindHeartbeatReply
	KindPreVote
	KindPreVoteReply
	KindVote
	// KindVoteReply with Beat has the mark of unwitnessed.go. Earlier releases neither set nor read that.
	KindVoteReply
	KindTimeoutNow
	// KindRead and its reply name the request by Echo and Round. LogTerm, unless it is zero, is the asker's term.
	KindRead
	// KindReadReply has the mark in Beat too, if the leader has needed a marked vote.
	KindReadReply
)

// The messages that Driftproof adds.
const (
	// KindHello starts a connection. Members holds the sender, whom the receiver may not know yet.
	// With Members or Echo it has the sender's foundingInfo (founders.go). With neither it only brings the Roster.
	// One with Beat says why the sender gave up the lead: that is a health.Cause and, above its 8 bits, Rest.Unproven. Matched is Rest.Moves.
	KindHello Kind = KindReadReply + 1 + iota
	// KindNudge tells a leader that its heartbeats have stopped.
	KindNudge
	// KindResign says that the sender no longer leads in Term.
	KindResign
	// KindRecovery asks for a KindReport with the same Echo and Round. Reject says that the sender has halted.
	KindRecovery
	// KindReport has the sender's Term, last entry (Index, LogTerm), Lost, and voters in Members. Matched
	// is the name of the receiver's incarnation, once the sender has synced that.
	// Members also has, as learners, others who may have become voters. Entry Commit, of term Beat if that
	// is not zero, was committed before the sender's disk went back. No commit rests on the sender's word for
	// an entry after Snapshot, of term Hint. Both are zero if it has no witness to tell.
	// With Reject set it is no report: the sender leads, and the receiver is not a member.
	// With no Echo it was not asked for, and only says that entry Commit, of term Hint, is committed.
	KindReport
	// KindWant asks for the entries after Index, up to Hint. Reject says that the sender repairs its log, and has no leader.
	KindWant
	// KindSupply answers with the same Echo, Round and Index, and is otherwise like KindAppend.
	// Hint is the term of the sender's entry after Index, if it has one, readable or not. With Reject,
	// Matched and LogTerm name the entry that the sender's log begins after.
	KindSupply
	// KindProbe asks for a KindProbeReply with the same Round, which has Rating and Busy.
	KindProbe
	KindProbeReply
	// KindRefusal answers a message of the epoch Beat, which the sender is not in. Reject says that the sender leads.
	// It has the Echo and Round of a KindRecovery.
	KindRefusal
	// KindPing, from version 6, asks for one byte back on the connection that carried it. The Core never sees it.
	KindPing
	// These four, from version 6, are the steps of a trial. See trial.go.
	KindTry
	KindLarge
	KindLargeReply
	KindTried
	endOfKinds
)

var raftTypes = [...]raftpb.MessageType{
	KindAppend: raftpb.MsgApp, KindAppended: raftpb.MsgAppResp,
	KindHeartbeat: raftpb.MsgHeartbeat, KindHeartbeatReply: raftpb.MsgHeartbeatResp,
	KindPreVote: raftpb.MsgPreVote, KindPreVoteReply: raftpb.MsgPreVoteResp,
	KindVote: raftpb.MsgVote, KindVoteReply: raftpb.MsgVoteResp,
	KindTimeoutNow: raftpb.MsgTimeoutNow,
	KindRead:       raftpb.MsgReadIndex, KindReadReply: raftpb.MsgReadIndexResp,
}

// Message goes from one server to another. It may be lost, repeated or reordered. Nobody changes
// what its slices hold.
type Message struct {
	Kind     Kind
	From, To uint64

	// Roster is the sender's. A connection carries it only when it has changed.
	Roster Roster
	// History is the sender's, or nil. A connection carries it only when it has changed.
	History *pb.History
	// Nonce is the sender's boot nonce while it is unsure, and zero once it is sure.
	Nonce uint64
	// Unfit says that the sender would fail as a leader.
	Unfit bool
	// Lost says that the sender knows that its disk has lost writes.
	Lost bool
	// Frozen says that the sender runs on borrowed time, which it cannot lend on.
	Frozen bool
	// Rating is the sender's on the receiver's speed.
	Rating health.Rating
	// Busy says that the sender has no room for a leader's work.
	Busy bool

	Term, Index, LogTerm, Commit, Hint uint64
	// Reject refuses an append or a vote. In a KindVote it marks a handover, which no voter may ignore.
	Reject bool
	// Echo is the boot nonce of the server that asked, and Round its number for the question.
	// In the answer to a heartbeat, Echo is instead the time on the sender's clock.
	Echo, Round uint64
	// Beat counts the heartbeats that the leader's own clock has called for.
	// Matched is the last index that every member has.
	Beat, Matched uint64
	// Snapshot is the index of the sender's snapshot. In a heartbeat it is instead the lowest among the
	// members besides the receiver, and Hint the highest.
	Snapshot uint64

	// Entries follow Index. They may be placeholders until Disk.Load has seen the message.
	Entries []*raftpb.Entry
	Members []*pb.Member
}

// Bulk reports whether the message belongs on the connection for entries. The others never wait
// behind those. The answer to a probe does, to show how long entries take.
func (m *Message) Bulk() bool {
	return m.Kind == KindAppend || m.Kind == KindSupply || m.Kind == KindProbeReply || m.Kind == KindLarge
}

func (m *Message) position() position { return position{m.Index, m.LogTerm} }

var le = binary.LittleEndian

// campaignTransfer is the context by which Raft marks the votes of a handover.
const campaignTransfer = "CampaignTransfer"

func readContext(nonce, round uint64) []byte {
	return le.AppendUint64(le.AppendUint64(nil, nonce), round)
}

func splitReadContext(b []byte) (nonce, round uint64) { return le.Uint64(b), le.Uint64(b[8:]) }

// toRaft converts one of Raft's kinds.
func (m *Message) toRaft() *raftpb.Message {
	f := &struct { // one allocation for the message and all that it points to
		raftpb.Message
		own Message
		typ raftpb.MessageType
	}{own: *m, typ: raftTypes[m.Kind]}
	r, own := &f.Message, &f.own
	r.Type, r.From, r.To, r.Term = &f.typ, &own.From, &own.To, &own.Term
	r.Index, r.LogTerm, r.Commit, r.RejectHint = &own.Index, &own.LogTerm, &own.Commit, &own.Hint
	r.Reject, r.Entries = &own.Reject, m.Entries[:len(m.Entries):len(m.Entries)]
	switch m.Kind {
	case KindHeartbeat, KindHeartbeatReply:
		if m.Round != 0 {
			r.Context = le.AppendUint64(nil, m.Round)
		}
	case KindVote:
		if m.Reject {
			r.Context = []byte(campaignTransfer)
		}
	case KindRead, KindReadReply:
		r.Entries = []*raftpb.Entry{{Data: readContext(m.Echo, m.Round)}}
	}
	return r
}

// fromRaft undoes toRaft.
func fromRaft(r *raftpb.Message) Message {
	m := Message{
		To: r.GetTo(), Term: r.GetTerm(), Index: r.GetIndex(), LogTerm: r.GetLogTerm(),
		Commit: r.GetCommit(), Hint: r.GetRejectHint(), Reject: r.GetReject(),
	}
	for m.Kind = KindAppend; raftTypes[m.Kind] != r.GetType(); {
		m.Kind++
	}
	switch m.Kind {
	case KindAppend:
		m.Entries = r.Entries
	case KindHeartbeat, KindHeartbeatReply:
		if len(r.Context) > 0 {
			m.Round = le.Uint64(r.Context)
		}
	case KindVote:
		m.Reject = string(r.Context) == campaignTransfer
	case KindRead, KindReadReply:
		m.Echo, m.Round = splitReadContext(r.Entries[0].Data)
	}
	return m
}
