package web

import (
	"mime"
	"net/http"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/pb/pbconnect"
)

const (
	apiPath = "/" + pbconnect.DriftproofName + "/"
	// maxRequestBytes fits the largest append in base64.
	maxRequestBytes = 7 << 20
)

// newAPI serves the .proto's service. Renewals use nothing that other calls can use up.
func newAPI(s service) http.Handler {
	s.pages, s.inboxes = new(pageBudget), new(inboxCache)
	decoder := newDecoding()
	handler := func(maxBytes int) http.Handler {
		_, api := pbconnect.NewDriftproofHandler(s, codecs(s.door, decoder),
			connect.WithInterceptors(connect.UnaryInterceptorFunc(chargingItems), connect.UnaryInterceptorFunc(requireSession), connect.UnaryInterceptorFunc(readStamp)),
			connect.WithReadMaxBytes(maxBytes), connect.WithCompressMinBytes(maxRequestBytes))
		return api
	}
	return sparingRenewals(
		authenticated(s.door.AuthenticateRenewal, s.checked(handler(freeBodyBytes))),
		authenticated(s.door.Authenticate, s.checked((&bodyBudget{limit: maxBodiesBytes}).guard(s.clock, handler(maxRequestBytes)))))
}

// checked explains a newcomer's first mistakes. Connect answers them with a bare status, or with one that invites a retry.
func (s service) checked(api http.Handler) http.Handler {
	refusals := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := checkCall(r); err != nil {
			_ = refusals.Write(w, r, err)
			return
		}
		api.ServeHTTP(&timedWriter{ResponseWriter: w, clock: s.clock}, r)
	})
}

var methods = pb.File_driftproof_v1_driftproof_proto.Services().Get(0).Methods()

func checkCall(r *http.Request) error {
	name := strings.TrimPrefix(r.URL.Path, apiPath)
	method := methods.ByName(protoreflect.Name(name))
	kind, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type"))
	switch {
	case method == nil:
		names := make([]protoreflect.Name, methods.Len())
		for i := range names {
			names[i] = methods.Get(i).Name()
		}
		return connectError(pb.Errorf(pb.Code_CODE_UNSUPPORTED_VERSION, "there is no call %q: this node has %v", name, names))
	case r.Method != http.MethodPost || kind == "" || kind == "application/x-www-form-urlencoded" || kind == "text/plain":
		return invalid("a call is a POST with Content-Type: application/json, as from curl --json '{}'")
	case method.IsStreamingClient() && kind == "application/json":
		return invalid("%s streams, which takes a gRPC or Connect client: with plain JSON, call AppendMany", name)
	case method.IsStreamingServer() && kind == "application/json":
		return invalid("%s streams, which takes a gRPC or Connect client: with plain JSON, call Read with from and waitMs in a loop", name)
	case r.ContentLength > maxRequestBytes:
		return invalid("a request is at most %d bytes (7 MiB), and this one has %d", maxRequestBytes, r.ContentLength)
	}
	return nil
}
