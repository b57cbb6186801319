//go:build linux

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"
)

// api calls the service of driftproof.proto, in the protocol "http" or "grpc". Either way its callers speak JSON.
type api struct {
	*Target
	protocol string
	client   *http.Client
}

type object = map[string]any

// refusals has each protocol's status for each code that the audit's requests may get, as docs/reference/http-api.md lists them.
var refusals = map[string]map[string]int{
	"http": {"SESSION_ENDED": 400, "FENCED": 400, "CONFLICT": 409, "OUT_OF_ORDER": 409, "WRONG_CLUSTER": 400},
	"grpc": {"SESSION_ENDED": 9, "FENCED": 9, "CONFLICT": 6, "OUT_OF_ORDER": 10, "WRONG_CLUSTER": 9},
}

// answer is a definite one. If its status is 0, its body is JSON.
type answer struct {
	status int
	code   string
	body   []byte
}

// reply has the fields of every answer that the audit reads.
type reply struct {
	Session json.RawMessage
	Version uint64 `json:",string"`
	HoldMs  int64
	Changes []struct {
		Kind                 string
		ShardID              uint32
		Version, Token, Next uint64 `json:",string"`
	}
	Seq, Next   uint64 `json:",string"`
	Mark        string
	Settlements []struct {
		Ended bool
		End   uint64 `json:",string"`
	}
	Events []struct {
		Seq, Token uint64 `json:",string"`
		Data       []byte
	}
	// sent is when the request that this answers left. A refusal has a text and a Driftproof-Code.
	sent          int64
	refusal, code string
}

func newAPI(t *Target, protocol string) api {
	transport := &http.Transport{TLSClientConfig: t.config.TLS.Clone(), ForceAttemptHTTP2: protocol == "grpc"}
	return api{t, protocol, &http.Client{Timeout: time.Second, Transport: transport}}
}

// call sends a request, unchanged, to one door after another until it has a definite answer.
func (a api) call(method string, request object) reply {
	body, _ := json.Marshal(request)
	try := map[string]func(string, []byte) (answer, bool){"http": a.tryJSON, "grpc": a.tryGRPC}[a.protocol]
	for ; ; time.Sleep(20 * time.Millisecond) {
		r := reply{sent: now()}
		got, definite := try(method, body)
		if !definite {
			continue
		}
		if got.status != 0 || json.Unmarshal(got.body, &r) != nil {
			r.refusal, r.code = fmt.Sprintf("%d %q %s", got.status, got.code, got.body), got.code
			expected := got.status != 0 && refusals[a.protocol][r.code] == got.status && (r.code != "OUT_OF_ORDER" || request["seq"] == farAhead) &&
				(r.code != "WRONG_CLUSTER" || method == "Read" && request["mark"] == nil)
			a.rec.probe(a.protocol+"-errors", expected, "%s: %s", method, r.refusal)
		}
		return r
	}
}

// post sends a call to any door, and reads the whole response.
func (a api) post(method string, header http.Header, body []byte) (*http.Response, []byte, error) {
	request, _ := http.NewRequest(http.MethodPost, "https://"+a.Addr[rand.IntN(len(a.Addr))]+"/driftproof.v1.Driftproof/"+method, bytes.NewReader(body))
	request.Header = header
	request.Header.Set("Authorization", "Bearer "+a.config.Key)
	response, err := a.client.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	return response, body, err
}

func (a api) tryJSON(method string, request []byte) (got answer, definite bool) {
	response, body, err := a.post(method, http.Header{"Content-Type": {"application/json"}}, request)
	if err != nil || response.StatusCode == http.StatusServiceUnavailable || response.StatusCode == http.StatusGatewayTimeout {
		return got, false
	}
	if got.body = body; response.StatusCode != http.StatusOK {
		got.status = response.StatusCode
	}
	// The code counts only if the header and the body agree.
	if code := response.Header.Get("Driftproof-Code"); strings.Contains(string(body), "CODE_"+code) {
		got.code = code
	}
	return got, true
}
