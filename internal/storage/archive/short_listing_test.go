package archive

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
)

// SeaweedFS counts delete markers toward a page's size, and then calls the short listing complete.
func TestAListingThatDeleteMarkersHaveCutShortIsCompleted(t *testing.T) {
	a := archiveBehind(t, func(w http.ResponseWriter, r *http.Request) {
		if size := r.URL.Query().Get("max-keys"); size != "" && size != "1000" {
			refuse(w, http.StatusBadRequest, "InvalidArgument")
			return
		} else if !r.URL.Query().Has("versions") {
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

// SeaweedFS goes on listing a deleted object that is from before versioning was turned on.
func TestAnObjectThatADeleteMarkerCoversIsNotListed(t *testing.T) {
	a := archiveBehind(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodDelete:
			w.Header().Set("X-Amz-Delete-Marker", "true")
		case r.URL.Query().Has("versions"):
			fmt.Fprint(w, "<ListVersionsResult><DeleteMarker><Key>old</Key><IsLatest>true</IsLatest></DeleteMarker>",
				"<Version><Key>old</Key><VersionId>null</VersionId><IsLatest>true</IsLatest></Version></ListVersionsResult>")
		case strings.HasSuffix(r.URL.Path, "/old"):
			refuse(w, http.StatusNotFound, "NoSuchKey")
		default:
			fmt.Fprint(w, "<ListBucketResult><Contents><Key>old</Key></Contents></ListBucketResult>")
		}
	})
	failed := a.Delete(t.Context(), "old")
	if names, err := a.List(t.Context()); failed != nil || err != nil || len(names) > 0 {
		t.Errorf("after a deletion that gave %v, the listing gave %v, %v", failed, names, err)
	}
}
