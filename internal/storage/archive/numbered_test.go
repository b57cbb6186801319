package archive

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
)

func TestLaterFoldersAreFoundOrSaidToBeUnknown(t *testing.T) {
	for store, listing := range map[string]string{
		"has folders":           "<CommonPrefixes><Prefix>c.1/</Prefix></CommonPrefixes><CommonPrefixes><Prefix>c.3/</Prefix></CommonPrefixes>",
		"ignores the delimiter": "<Contents><Key>c.1/a</Key></Contents><Contents><Key>c.1/b</Key></Contents><Contents><Key>c.2</Key></Contents><Contents><Key>c.3/a</Key></Contents>",
		"refuses":               "",
	} {
		a := archiveBehind(t, func(w http.ResponseWriter, _ *http.Request) {
			if listing == "" {
				refuse(w, http.StatusForbidden, "AccessDenied")
			} else {
				fmt.Fprintf(w, "<ListBucketResult>%s</ListBucketResult>", listing)
			}
		})
		a.bucket.(*s3).prefix = "c/"
		numbers, err := a.LaterFolders(t.Context())
		if listing == "" && !strings.Contains(fmt.Sprint(err), `list the prefix "c."`) || listing != "" && (err != nil || !slices.Equal(numbers, []uint32{1, 3})) {
			t.Errorf("a store that %s has the folders %v (%v)", store, numbers, err)
		}
	}
}
