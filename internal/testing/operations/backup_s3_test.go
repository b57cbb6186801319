//go:build integration

package operations

import (
	"crypto/rand"
	"os"
	"strings"
	"testing"
)

func TestBackupsToABucketCopyOnlyWhatIsNew(t *testing.T) {
	location := os.Getenv("DRIFTPROOF_TEST_ARCHIVE")
	if location == "" {
		t.Fatal("set DRIFTPROOF_TEST_ARCHIVE to an s3:// URL, as `source .ci/s3.sh` does")
	}
	testBackupsCopyOnlyWhatIsNew(t, strings.Replace(location, "?", "/"+rand.Text()+"?", 1))
}
