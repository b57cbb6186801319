package archive

import (
	"errors"
	"net/http"
	"strings"
	"testing"
)

func TestNoSignatureCoversAHeaderThatAFrontEndChanges(t *testing.T) {
	a := archiveBehind(t, func(w http.ResponseWriter, r *http.Request) {
		if signature := r.Header.Get("Authorization"); !strings.Contains(signature, "SignedHeaders=") || strings.Contains(signature, "accept-encoding") {
			refuse(w, http.StatusForbidden, "SignatureDoesNotMatch")
		} else if r.Header.Get("Accept-Encoding") != "identity" {
			refuse(w, http.StatusNotAcceptable, "MayBeCompressed")
		} else if answerEmpty(w, r); r.Header.Get("Range") != "" {
			_, _ = w.Write([]byte("x"))
		}
	})
	_, err := a.List(t.Context())
	if err := errors.Join(err, a.Put(t.Context(), "run", section([]byte("x"))), a.Find(t.Context(), "run"), a.Delete(t.Context(), "run")); err != nil {
		t.Error(err)
	}
}
