package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// DeleteVersions deletes for good the old versions of the objects whose names match, which a versioned bucket keeps of each
// one that was deleted or replaced. It leaves every current object.
func (a *Archive) DeleteVersions(ctx context.Context, match func(name string) bool) error {
	b, ok := a.bucket.(*s3)
	if !ok {
		return nil
	}
	return a.callInPages(ctx, "deleting old versions", func(ctx context.Context) error { return b.deleteVersions(ctx, match) })
}

// eachVersion visits the versions of the objects whose names come after one, or of all if that is "".
//
// SeaweedFS fills a page in the order of its folders, in which NAME.EXT can come before NAME, and goes on after the page's highest key.
// So the object whose name that key begins with is looked up by itself. See journal/bugs/erasure-leaves-an-old-version-at-the-end-of-a-page.md.
func (s *s3) eachVersion(ctx context.Context, after string, visit func(name string, _ types.ObjectVersion)) error {
	query := &sdk.ListObjectVersionsInput{Bucket: &s.bucket, Prefix: &s.prefix, Delimiter: new("/")}
	if after != "" {
		query.KeyMarker = s.key(after)
	}
	seen := map[[2]string]bool{}
	once := func(name string, v types.ObjectVersion) {
		if id := [2]string{name, aws.ToString(v.VersionId)}; !seen[id] {
			seen[id] = true
			visit(name, v)
		}
	}
	return s.eachVersionPage(ctx, query, once, func(last string) error {
		if stem, _ := NotedObject(last); after < stem && stem != last {
			return s.eachVersionOf(ctx, stem, once)
		}
		return nil
	})
}

// eachVersionOf visits the versions of one object, some perhaps twice. The notes of its uploads may fill whole pages before it.
// SeaweedFS then shows it only under the name of its folder, which is that of no key in another store.
func (s *s3) eachVersionOf(ctx context.Context, object string, visit func(name string, _ types.ObjectVersion)) error {
	var inPages bool
	list := func(prefix string) error {
		query := &sdk.ListObjectVersionsInput{Bucket: &s.bucket, Prefix: s.key(prefix), Delimiter: new("/")}
		return s.eachVersionPage(ctx, query, func(name string, v types.ObjectVersion) {
			if name == object {
				visit(name, v)
			}
		}, func(string) error { inPages = true; return nil })
	}
	if err := list(object); err != nil || !inPages {
		return err
	}
	return list(object + ".versions")
}

// eachVersionPage visits what a query lists, and calls turned with the last name of each page that is not the last.
func (s *s3) eachVersionPage(ctx context.Context, query *sdk.ListObjectVersionsInput, visit func(name string, _ types.ObjectVersion), turned func(last string) error) error {
	for marked := map[string]bool{}; ; {
		page, err := request(ctx, s.s3Client, s.ListObjectVersions, query)
		more, err := hasNextPage(page.IsTruncated, page.NextKeyMarker, err)
		if err != nil {
			return err
		}
		for _, marker := range page.DeleteMarkers {
			if aws.ToBool(marker.IsLatest) {
				marked[aws.ToString(marker.Key)] = true
			}
		}
		for _, v := range page.Versions {
			name := strings.TrimPrefix(aws.ToString(v.Key), s.prefix)
			if aws.ToBool(v.IsLatest) && marked[aws.ToString(v.Key)] { // SeaweedFS may call both the latest
				if err := s.Get(ctx, name, make([]byte, 1), 0); errors.Is(err, fs.ErrNotExist) {
					v.IsLatest = new(false)
				} else if err != nil && !errors.Is(err, ErrShort) {
					return err
				}
			}
			visit(name, v)
		}
		if !more {
			return nil
		} else if err := turned(strings.TrimPrefix(*page.NextKeyMarker, s.prefix)); err != nil {
			return err
		}
		query.KeyMarker, query.VersionIdMarker = page.NextKeyMarker, page.NextVersionIdMarker
	}
}

// isDeclined tells a store that cannot or will not answer a request from one that is failing.
func isDeclined(err error) bool {
	return errors.Is(err, errWrongReply) || refusalIn(err).status != 0 && !refusalIn(err).passes()
}

// OldVersions returns the names of the objects of which a bucket keeps any. It fails if there may be some that it cannot list.
// It also looks each of some objects up by its own name, which does not depend on how the store turns its pages.
func (a *Archive) OldVersions(ctx context.Context, byName ...string) (names []string, _ error) {
	b, ok := a.bucket.(*s3)
	if !ok {
		return nil, nil
	}
	note := func(name string, v types.ObjectVersion) {
		if !aws.ToBool(v.IsLatest) {
			names = append(names, name)
		}
	}
	err := a.callInPages(ctx, "listing old versions", func(ctx context.Context) error {
		err := b.eachVersion(ctx, "", note)
		if isDeclined(err) {
			byName = nil
			return b.unlessUnversioned(ctx, err)
		}
		return err
	})
	for i := 0; i < len(byName) && err == nil; i++ {
		err = a.callInPages(ctx, "listing the old versions of "+byName[i], func(ctx context.Context) error { return b.eachVersionOf(ctx, byName[i], note) })
	}
	return names, err
}

// listsCovered reports whether a listing still has an object that was deleted here.
func (s *s3) listsCovered(names []string) (found bool) {
	for name := range s.covered.Range {
		if slices.Contains(names, name.(string)) {
			found = true
		} else {
			s.covered.Delete(name)
		}
	}
	return found
}

// Most stores give no more than the usual page, whatever is asked for, and some refuse a wider one.
const usualPage, widePage int32 = 1000, 30_000

// corrected returns a listing, or that of the versions in its place if it is in doubt. The two are never joined, since they may have reached
// two buckets. SeaweedFS counts delete markers toward a page's size, and then calls the short page the last. It also goes on listing
// a deleted object that is from before versioning was turned on.
func (s *s3) corrected(ctx context.Context, names []string, lastPageAfter string) ([]string, error) {
	stale := s.listsCovered(names)
	if s.hidesVersions.Load() {
		return names, nil
	}
	objectsAfter := func(last string) (found []string, _ error) {
		err := s.eachVersion(ctx, last, func(name string, v types.ObjectVersion) {
			if aws.ToBool(v.IsLatest) && name > last && !strings.Contains(name, "/") {
				found = append(found, name)
			}
		})
		return found, err
	}
	switch later, err := objectsAfter(slices.Max(append(slices.Clip(names), lastPageAfter))); {
	case isDeclined(err):
		s.hidesVersions.Store(refusalIn(err).code == "AccessDenied" || refusalIn(err).unsupported())
		return names, nil
	case err != nil || len(later) == 0 && !stale:
		return names, err
	case len(later) > 0 && s.pageSize.CompareAndSwap(nil, new(widePage)):
		return s.List(ctx) // which is many times quicker, if it helps
	}
	return objectsAfter("")
}

func (s *s3) deleteVersions(ctx context.Context, match func(name string) bool) error {
	var old []*sdk.DeleteObjectInput
	if err := s.eachVersion(ctx, "", func(name string, v types.ObjectVersion) {
		// With no version's id, a request would delete the current object.
		if !aws.ToBool(v.IsLatest) && aws.ToString(v.VersionId) != "" && match(name) {
			old = append(old, &sdk.DeleteObjectInput{Bucket: &s.bucket, Key: v.Key, VersionId: v.VersionId})
		}
	}); err != nil {
		if r := refusalIn(err); r.code != "AccessDenied" && r.code != "Forbidden" && !r.unsupported() {
			return err
		}
		return s.unlessUnversioned(ctx, err)
	}
	for _, version := range old {
		if _, err := request(ctx, s.s3Client, s.DeleteObject, version); err != nil {
			return err
		}
	}
	return nil
}

// unlessUnversioned returns a failure to list versions, unless the bucket has none. Its keys need no right to list them then.
func (s *s3) unlessUnversioned(ctx context.Context, failure error) error {
	if !s.versioned.Load() {
		versioned, err := s.probeVersioning(ctx)
		if err != nil {
			return fmt.Errorf("finding out whether the bucket keeps old versions: %w", err)
		} else if !versioned {
			return nil
		}
		s.versioned.Store(true)
	}
	return fmt.Errorf("the bucket keeps old versions, so let the keys list and delete those: %w", failure)
}

// versionProbe lies in a subfolder, so that no listing has it.
const versionProbe = "probe/versioning"

// probeVersioning reports whether the bucket has ever had versioning, with no more than the rights to put, get and delete.
// An object that is there already cannot tell: it has no version if versioning was turned on later, or was suspended at the time.
// A deletion leaves a marker in either case, which some stores name only at the next look.
func (s *s3) probeVersioning(ctx context.Context) (versioned bool, _ error) {
	if err := s.Put(ctx, versionProbe, io.NewSectionReader(strings.NewReader(""), 0, 0)); err != nil {
		return false, err
	}
	ctx = context.WithValue(ctx, versionSignKey{}, &versioned) // only now, since some stores with no versions give every upload an id
	look := func() error {
		_, err := request(ctx, s.s3Client, s.HeadObject, &sdk.HeadObjectInput{Bucket: &s.bucket, Key: s.key(versionProbe)})
		if refusalIn(err).status == http.StatusNotFound { // this probe or another has deleted it
			return nil
		}
		return err
	}
	err := errors.Join(look(), s.Delete(ctx, versionProbe), look())
	return versioned, err
}

// versionSignKey is the key of a *bool in a request's context, which versionSigns sets.
type versionSignKey struct{}

// versionSigns notes a reply that speaks of a version or a delete marker. The client drops the headers of a refusal.
type versionSigns struct{ http.RoundTripper }

func (v versionSigns) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := v.RoundTripper.RoundTrip(req)
	if seen, asked := req.Context().Value(versionSignKey{}).(*bool); asked && err == nil {
		id := resp.Header.Get("X-Amz-Version-Id")
		*seen = *seen || id != "" && id != "null" || resp.Header.Get("X-Amz-Delete-Marker") == "true"
	}
	return resp, err
}
