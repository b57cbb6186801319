package wire

import (
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

// addedIn gives the version of each field and enum value of a command that came after version.First.
// Until the cluster has that version, they count as unknown.
var addedIn = map[protoreflect.FullName]uint8{
	"driftproof.internal.AdminCheck.to_read":           5,
	"driftproof.internal.AuthenticateRequest.to_watch": 7,
	"driftproof.internal.CompareRequest.save":          4,
	"driftproof.internal.CompareRequest.token":         4,
	"driftproof.internal.Request.archive_places":       5,
	"driftproof.internal.Request.change_archive":       5,
	"driftproof.internal.Request.describe_archive":     5,
	"driftproof.internal.Request.begin_epoch":          5,
	"driftproof.internal.Request.delete_pool":          5,
	"driftproof.internal.Request.confirm_epoch":        5,
	"driftproof.internal.Request.push_bytes":           5,
	"driftproof.internal.Request.packed_subjects":      5,
	"driftproof.internal.Request.halt":                 5,
	"driftproof.internal.Request.end_grant":            5,
	"driftproof.internal.Request.reopen":               5,
	"driftproof.internal.Request.key_binding":          4,
	"driftproof.internal.Request.label_survey":         4,
	"driftproof.internal.Request.refuse_durably":       4,
	"driftproof.internal.Request.screen":               4,
	"driftproof.internal.Request.screen_for":           5,
	"driftproof.internal.Request.shrink_pool":          5,
	"driftproof.internal.Request.status_of":            5,
	"driftproof.internal.VerifyRequest.archived":       7,
	"driftproof.internal.SetSteps.erased_indexes":      8,
	"driftproof.internal.SetSteps.released":            4,
	"driftproof.internal.TrimMany.leaves_gaps":         4,
	"driftproof.v1.AcquireRequest.further":             4,
	"driftproof.v1.FeedRequest.subject":                5,
	"driftproof.v1.ReadRequest.subject":                5,
	"driftproof.v1.PoolSpec.inbox":                     5,
	"driftproof.internal.Request.publish":              5,
	"driftproof.internal.Request.find_inbox":           5,
	"driftproof.v1.Key.limits":                         5,
	"driftproof.v1.Key.streams":                        5,
	"driftproof.internal.Request.limit_key":            5,
	"driftproof.v1.FeedRequest.ns_per_event":           5,
	"driftproof.v1.ReadRequest.mark":                   5,
	"driftproof.v1.MemberRequest.vouch":                5,
	"driftproof.v1.ReleaseRequest.places_behind":       4,
	"driftproof.v1.SettleRequest.epochs":               5,
	"driftproof.v1.RenewRequest.flushing":              4,

	"driftproof.internal.Request.prefer_zones": 5,
	"driftproof.internal.Request.node_zones":   5,
	"driftproof.v1.ChangeSetsRequest.any_zone": 5,
	"driftproof.v1.MemberRequest.any_zone":     5,
	"driftproof.v1.MemberRequest.replaces":     5,

	"driftproof.v1.MemberRequest.ACTION_REVOKE_CERTIFICATE": 5,

	// It is never logged, and an earlier release refuses it. Accepting a loss must not force an operator to finish an upgrade.
	"driftproof.v1.ChangeSetsRequest.gone_nodes": 5,

	"driftproof.v1.RetentionRule.strict":          7,
	"driftproof.v1.RetentionRule.wait_for":        7,
	"driftproof.v1.DescribeRequest.unread_before": 7,
	"driftproof.v1.ListRetentionRequest.trial":    7,
	"driftproof.v1.RetentionRule.force":           8,
	"driftproof.v1.SeekRequest.force":             8,
	"driftproof.v1.TrimRequest.force":             8,
	"driftproof.internal.Request.objection":       8,
	"driftproof.internal.Request.seeks_seen":      8,
	"driftproof.internal.TrimMany.whole_from":     8,

	"driftproof.v1.SetPoolStateRequest.for_resize": 6,
	"driftproof.internal.TrimMany.listed_loss":     6,
	"driftproof.v1.TrimRequest.mark":               6,
	"driftproof.v1.ChangeSetsRequest.listing":      6,

	"driftproof.internal.Request.rebalance":          5,
	"driftproof.internal.Request.resize_group":       5,
	"driftproof.internal.Request.split_group":        5,
	"driftproof.v1.CloseSessionRequest.last_renewal": 5,
	"driftproof.v1.ListPoolsRequest.workers":         5,
	"driftproof.v1.PoolSpec.by_count":                5,
	"driftproof.v1.DeletePoolRequest.group":          5,
}

// lastKind is the highest kind of entry that a version of the cluster has.
var lastKind = [version.Newest + 1]Kind{3: KindHeads, 4: KindHeads, 5: KindHeads, 6: KindHeads, 7: KindHeads, 8: KindHeads}

// Check fails with ErrVersion if the entry has anything that a cluster of the given version does not know. Servers
// of different releases might act on that differently. It also returns the entry's commands, if it has any.
//
// Entries from before version.First are exempt, since their releases logged unknown fields and ignored them.
func (e Entry) Check(cluster uint8) ([]*pb.Request, error) {
	cluster = max(cluster, version.First)
	exempt := e.Version < version.First
	switch {
	case e.Version > cluster:
		return nil, fmt.Errorf("%w %d in an entry of a cluster of version %d", ErrVersion, e.Version, cluster)
	case !exempt && (e.Kind == 0 || e.Kind > lastKind[min(cluster, version.Newest)]):
		return nil, fmt.Errorf("%w: version %d has no entry of kind %d", ErrVersion, cluster, e.Kind)
	case e.Kind != KindRenewals && e.Kind != KindCommands:
		return nil, nil
	}
	var commands pb.Commands
	if ParseMessage(e.Body, &commands) != nil {
		return nil, nil //nolint:nilerr // no release can read it, so all pass over it alike
	}
	if what := Unknown(&commands, cluster); what != "" && !exempt {
		return nil, fmt.Errorf("%w: version %d has no %s", ErrVersion, cluster, what)
	}
	return commands.GetRequests(), nil
}

// hasOnlyKnownRenewals spares nearly all requests and entries the reflection, which takes longer than applying them. A renewal has no enum and no other message.
func hasOnlyKnownRenewals(m proto.Message) bool {
	known := func(m proto.Message) bool { return len(m.ProtoReflect().GetUnknown()) == 0 }
	switch m := m.(type) {
	case *pb.Commands:
		return known(m) && !slices.ContainsFunc(m.GetRequests(), func(req *pb.Request) bool { return !hasOnlyKnownRenewals(req) })
	case *pb.Request:
		return m.GetRenew() != nil && known(m) && known(m.GetRenew()) && known(m.GetRenew().GetSession())
	}
	return false
}

// Unknown names a field or an enum value in the message that a cluster of the given version does not know.
// It returns "" if there is none.
func Unknown(m proto.Message, cluster uint8) string {
	if cluster == version.Newest && hasOnlyKnownRenewals(m) {
		return ""
	}
	return unknownIn(m.ProtoReflect(), cluster)
}

func unknownIn(m protoreflect.Message, cluster uint8) (what string) {
	if extra := m.GetUnknown(); len(extra) > 0 {
		number, _, _ := protowire.ConsumeTag(extra)
		return fmt.Sprintf("field %d in %s", number, m.Descriptor().Name())
	}
	m.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case addedIn[field.FullName()] > cluster:
			what = fmt.Sprintf("field %s in %s", field.Name(), m.Descriptor().Name())
		case field.Message() == nil && field.Enum() == nil:
		case field.IsList():
			for list, i := value.List(), 0; i < list.Len() && what == ""; i++ {
				what = unknownValue(field, list.Get(i), cluster)
			}
		default:
			what = unknownValue(field, value, cluster)
		}
		return what == ""
	})
	return what
}

// unknownValue looks into a message or an enum. No command has a map.
func unknownValue(field protoreflect.FieldDescriptor, value protoreflect.Value, cluster uint8) string {
	enum := field.Enum()
	if enum == nil {
		return unknownIn(value.Message(), cluster)
	}
	if known := enum.Values().ByNumber(value.Enum()); known == nil || addedIn[known.FullName()] > cluster {
		return fmt.Sprintf("value %d of %s", value.Enum(), enum.Name())
	}
	return ""
}

// ClusterVersion narrows a version from a message. One that does not fit is higher than any program's.
func ClusterVersion(v uint32) uint8 { return uint8(min(v, math.MaxUint8)) }
