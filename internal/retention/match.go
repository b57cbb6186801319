// Package retention tells whoever sets a retention rule that it matches no stream. Such a rule is
// accepted, since streams may come later, but it is more often a slip that lets a disk fill.
package retention

import (
	"fmt"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/prefix"
)

// Ask sends a query to the cluster.
type Ask func(*pb.Request) (*pb.Response, error)

// Warning says that a rule matches no stream, or returns "" if it matches one or is a removal. Names in
// it are quoted in ASCII, so that it fits a header.
func Warning(rule *pb.RetentionRule, ask Ask) (string, error) {
	name := rule.GetName()
	if rule.GetMaxAgeMs() == 0 && rule.GetMaxBytes() == 0 {
		return "", nil
	}
	if rule.GetIsPrefix() {
		if other, err := firstWithPrefix(name, ask); err != nil || other != "" {
			return "", err
		}
		scope := prefix.Parse(name)
		if scope.Whole {
			return fmt.Sprintf("the retention rule is set, but matches nothing yet: no stream is named %+q or starts with %+q; %+q matches every name that starts with %+[1]q",
				name, name+"/", prefix.Partial(name)), nil
		}
		return fmt.Sprintf("the retention rule is set, but matches nothing yet: no stream's name starts with %+q", scope.Stem), nil
	}
	described, err := ask(&pb.Request{Body: &pb.Request_Describe{Describe: &pb.DescribeRequest{Shard: name}}})
	if s := described.GetShard(); err != nil || s.GetToken() != 0 || s.GetPool() != "" {
		return "", err
	}
	warning := fmt.Sprintf("the retention rule is set, but matches nothing yet: no stream is named %+q", name)
	other, err := firstWithPrefix(name, ask)
	if other != "" {
		warning += fmt.Sprintf("; a rule for streams such as %+q must be set as a prefix", other)
	}
	return warning, err
}

// firstWithPrefix returns the name of a shard, or "" if none is under the prefix.
func firstWithPrefix(text string, ask Ask) (string, error) {
	for page := []byte(nil); ; {
		reply, err := ask(&pb.Request{Body: &pb.Request_ListShards{ListShards: &pb.ListShardsRequest{Prefix: text, Page: page, Limit: 1}}})
		if shards := reply.GetShards().GetShards(); len(shards) > 0 {
			return shards[0].GetShard(), nil
		}
		if page = reply.GetShards().GetNextPage(); len(page) == 0 {
			return "", err
		}
	}
}
