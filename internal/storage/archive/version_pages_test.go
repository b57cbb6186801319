package archive

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
)

// inFolderOrder lists one old version of each key as SeaweedFS does. It fills a page in the order of the folders KEY.versions, and then sorts it by key.
func inFolderOrder(keys ...string) http.HandlerFunc {
	slices.SortFunc(keys, func(a, b string) int { return cmp.Compare(a+".versions", b+".versions") })
	return func(w http.ResponseWriter, r *http.Request) {
		query := r.URL.Query()
		const size = 3
		page := slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
			return key <= query.Get("key-marker") || !strings.HasPrefix(key+".versions", query.Get("prefix"))
		})
		page = slices.Sorted(slices.Values(page[:min(len(page), size+1)]))
		fmt.Fprint(w, "<ListVersionsResult>")
		if len(page) > size {
			page = page[:size]
			fmt.Fprintf(w, "<IsTruncated>true</IsTruncated><NextKeyMarker>%s</NextKeyMarker>", page[size-1])
		}
		for _, key := range page {
			fmt.Fprintf(w, "<Version><Key>%s</Key><VersionId>1</VersionId></Version>", key)
		}
		fmt.Fprint(w, "</ListVersionsResult>")
	}
}

func TestEachOldVersionIsListedOnceWhereverAPageEnds(t *testing.T) {
	for ahead := range 4 {
		for notes := range 6 {
			keys := []string{"b.run", "c.oldest", "c.oldest.begun", "c.oldest.clean", "d.run"}
			for i := range ahead {
				keys = append(keys, fmt.Sprint("a", i))
			}
			for i := range notes {
				keys = append(keys, fmt.Sprintf("b.run.%c.uploading", 'A'+i))
			}
			names, err := archiveBehind(t, inFolderOrder(keys...)).OldVersions(t.Context())
			if slices.Sort(names); err != nil || !slices.Equal(names, slices.Sorted(slices.Values(keys))) {
				t.Errorf("of %v, the listing gave %v, %v", keys, names, err)
			}
		}
	}
}

func TestAVersionThatTheLongListingLacksIsFoundByItsName(t *testing.T) {
	a := archiveBehind(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("prefix") == "" {
			inFolderOrder()(w, r)
		} else {
			inFolderOrder("a.run", "a.run.A.uploading")(w, r)
		}
	})
	if names, err := a.OldVersions(t.Context(), "a.run", "b.run"); err != nil || !slices.Equal(names, []string{"a.run"}) {
		t.Errorf("the listing gave %v, %v", names, err)
	}
}
