package archive

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
)

// SeaweedFS counts delete markers toward a page's size, and then calls the short listing complete.
func TestAListingThatDeleteMarkersHaveCutShortIsCompleted(t *testing.T) {
	a := archiveBehind(t, func(w http.ResponseWriter, r *http.Request) {
		if !r.URL.Query().Has("versions") {
			fmt.Fprint(w, "<ListBucketResult><Contents><Key>a</Key></Contents></ListBucketResult>")
			return
		}
		fmt.Fprint(w, "<ListVersionsResult>")
		for _, key := range []string{"a", "deleted", "newest"} {
			if key > r.URL.Query().Get("key-marker") {
				fmt.Fprintf(w, "<Version><Key>%s</Key><VersionId>1</VersionId><IsLatest>%v</IsLatest></Version>", key, key != "deleted")
			}
		}
		fmt.Fprint(w, "</ListVersionsResult>")
	})
	if names, err := a.List(t.Context()); err != nil || !slices.Equal(names, []string{"a", "newest"}) {
		t.Errorf("the listing gave %v, %v", names, err)
	}
}
