package archive

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
)

// Range is the names that sort between two others.
type Range struct{ After, Before string }

// Around returns a range that has every name which begins with a prefix, and the prefix itself.
func Around(prefix string) Range {
	last := len(prefix) - 1
	return Range{prefix[:last] + string(prefix[last]-1) + "~", prefix + "~"}
}

// ListRanges returns the names of all objects in some ranges, and perhaps others, at a cost that does not grow with a bucket.
// While one request can list all of that, it does so, and what it gives is then of one bucket. A folder is always listed whole.
func (a *Archive) ListRanges(ctx context.Context, ranges ...Range) (names []string, _ error) {
	b, ok := a.bucket.(*s3)
	if !ok {
		return a.List(ctx)
	}
	ranges = slices.SortedFunc(slices.Values(ranges), func(a, b Range) int { return cmp.Compare(a.After, b.After) })
	if !b.large.Load() {
		ranges = slices.Insert(ranges, 0, Range{Before: "\x00"})
	}
	err := a.callInPages(ctx, "listing", func(ctx context.Context) (err error) {
		names, err = b.listRanges(ctx, ranges)
		return err
	})
	return names, err
}

// listRanges takes them in order. If a store does not begin where it is asked to, or lists out of order, it lists everything.
func (s *s3) listRanges(ctx context.Context, ranges []Range) (names []string, _ error) {
	var reached string
	for _, r := range ranges {
		for reached < r.Before {
			reached = max(reached, r.After)
			query := &sdk.ListObjectsV2Input{Bucket: &s.bucket, Prefix: &s.prefix, Delimiter: new("/"), MaxKeys: s.pageSize.Load()}
			if reached != "" {
				query.StartAfter = s.key(reached)
			}
			page, err := request(ctx, s.s3Client, s.ListObjectsV2, query)
			if err != nil && (reached == "" && query.MaxKeys == nil || !isDeclined(err)) {
				return nil, err
			}
			var found []string
			for _, object := range page.Contents {
				if name := strings.TrimPrefix(aws.ToString(object.Key), s.prefix); name != "" && !strings.HasSuffix(name, "/") {
					found = append(found, name)
				}
			}
			more := aws.ToBool(page.IsTruncated)
			if err != nil || len(found) > 0 && found[0] <= reached || more && (len(found) == 0 || !slices.IsSorted(found)) {
				return s.List(ctx)
			}
			if names = append(names, found...); !more {
				return s.corrected(ctx, names, reached)
			}
			s.large.Store(true)
			reached = found[len(found)-1]
		}
	}
	if s.listsCovered(names) {
		return s.List(ctx)
	}
	return names, nil
}
