package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// s3Client is Amazon's client, set up for any store. It is built without the library's default configuration, which would ask
// a metadata address for keys, and would let the environment choose another endpoint. See journal/s3-library.md.
type s3Client struct {
	*sdk.Client
	keys s3Keys
	// region is the URL's, or else the one that the store has named.
	region atomic.Pointer[string]
	// hashing has an element for each upload that is using a core for its checksum.
	hashing chan struct{}
}

// hostedByName are the stores that want the bucket's name in the host's, and not in the path.
var hostedByName = []string{".amazonaws.com", ".amazonaws.com.cn", ".googleapis.com", ".aliyuncs.com"}

// idleConnections is more than the readers and jobs of a node use at once, so that no burst of requests costs handshakes.
const idleConnections = 512

func newS3Client(address s3Address) *s3Client {
	c, host := &s3Client{hashing: make(chan struct{}, max(runtime.GOMAXPROCS(0)/coresPerHasher, 1))}, address.endpoint.Hostname()
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.DisableCompression, transport.ForceAttemptHTTP2, transport.MaxIdleConnsPerHost = true, false, idleConnections
	transport.MaxIdleConns = idleConnections
	transport.TLSClientConfig = nil // the clone's still offers HTTP/2
	var replies http.RoundTripper = checkedReplies{versionSigns{transport}}
	if c.region.Store(new(cmp.Or(address.region, "us-east-1"))); address.region == "" {
		replies = regionHints{replies, &c.region}
	}
	options := sdk.Options{
		HTTPClient:   &http.Client{Transport: replies, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }},
		UsePathStyle: !slices.ContainsFunc(hostedByName, func(suffix string) bool { return strings.HasSuffix(host, suffix) }),
		// Our callers try again, by our own clock. The client learns the store's time from any reply, and signs with that.
		Retryer: retry.NewStandard(func(o *retry.StandardOptions) { o.MaxAttempts = 1 }),
		// Many stores know none of the newer checksums, nor a wait before the body.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired, ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
		ContinueHeaderThresholdBytes: -1, DisableS3ExpressSessionAuth: new(true),
		APIOptions: []func(*middleware.Stack) error{leaveEncodingUnsigned, hashPartsOnce},
	}
	if endpoint := address.endpoint.Scheme + "://" + address.endpoint.Host; endpoint != defaultEndpoint { // or else it is that of the region
		options.BaseEndpoint = &endpoint
	}
	c.Client = sdk.New(options)
	return c
}

// leaveEncodingUnsigned has Accept-Encoding set after the signing. Google's front end changes that header before it checks the signature.
func leaveEncodingUnsigned(stack *middleware.Stack) error {
	setter, err := stack.Finalize.Remove("DisableAcceptEncodingGzip")
	if err != nil {
		return err
	}
	return stack.Finalize.Add(setter, middleware.After)
}

// request makes one request. Its reply is never nil, and its error is a refusal if the store has answered.
func request[In, Out any](ctx context.Context, c *s3Client, call func(context.Context, *In, ...func(*sdk.Options)) (*Out, error), in *In) (*Out, error) {
	growStack()
	keys, noKeys := c.keys.find(ctx)
	out, err := call(ctx, in, func(o *sdk.Options) { o.Region, o.Credentials = *c.region.Load(), keys })
	if err == nil {
		noteAnswered(ctx)
		return out, nil
	}
	if failed, unanswered := errors.AsType[*url.Error](err); unanswered {
		return new(Out), notTheEnd(failed.Err)
	}
	answer, answered := errors.AsType[*smithyhttp.ResponseError](err)
	if !answered || answer.Response == nil || answer.HTTPStatusCode() < http.StatusMultipleChoices {
		return new(Out), notTheEnd(err)
	}
	r := refusal{status: answer.HTTPStatusCode()}
	if cause, ok := errors.AsType[smithy.APIError](err); ok {
		r.code, r.message = cause.ErrorCode(), cause.ErrorMessage()
	}
	if r.blamesKeys() {
		if c.keys.forget(); noKeys != nil {
			return new(Out), fmt.Errorf("%w, and the request had no S3 keys: %v", r, noKeys) //nolint:errorlint // a missing file is no missing object
		}
	}
	return new(Out), r
}

// notTheEnd keeps the end of a connection from passing for the end of an object, which would then count as damaged.
func notTheEnd(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("the reply was cut short: %v", err) //nolint:errorlint // that is the point
	}
	return err
}

// growStack gives a new goroutine at once the stack that the client's calls need. Doubling it step by step, deep inside
// those, took a third of a request's processor time. See journal/fetching-ahead.md.
//
//go:noinline
func growStack() {
	var frame [40 << 10]byte
	runtime.KeepAlive(&frame)
}

// refusal is a store's answer that it has not done something.
type refusal struct {
	status        int
	code, message string
}

func (r refusal) Error() string {
	text := fmt.Sprintf("the store answers %d %s", r.status, cmp.Or(r.code, http.StatusText(r.status)))
	if r.message != "" && r.message != r.code && r.message != http.StatusText(r.status) {
		text += ": " + r.message
	}
	return text
}

// refusalIn returns the zero refusal if an error is none.
func refusalIn(err error) refusal {
	r, _ := errors.AsType[refusal](err)
	return r
}

// noObject needs the store's own code, since a proxy that has lost its route answers 404 too. The reply to a HEAD has no code.
func (r refusal) noObject() bool { return r.status == http.StatusNotFound && r.code == "NoSuchKey" }

// blamesKeys goes by the code too, since temporary keys that have expired are refused with status 400.
func (r refusal) blamesKeys() bool {
	return r.status == http.StatusForbidden || r.status == http.StatusUnauthorized ||
		slices.Contains([]string{"ExpiredToken", "InvalidToken", "TokenRefreshRequired"}, r.code)
}

// unsupported goes by the code too, which some stores send with status 400.
func (r refusal) unsupported() bool {
	return r.status == http.StatusNotImplemented || r.code == "NotImplemented"
}

// passes reports whether the store is busy or failing, and may do better after a while.
func (r refusal) passes() bool {
	return !r.unsupported() && (r.status == http.StatusTooManyRequests || r.status >= http.StatusInternalServerError || r.code == "SlowDown" || r.code == "RequestTimeout")
}

// regionHints notes the region that a store names when it refuses a request that was signed for another. The next try uses it.
type regionHints struct {
	http.RoundTripper
	region *atomic.Pointer[string]
}

func (h regionHints) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := h.RoundTripper.RoundTrip(req)
	if err != nil || resp.StatusCode < http.StatusMultipleChoices {
		return resp, err
	}
	var said struct{ Region string }
	body, _ := io.ReadAll(io.LimitReader(resp.Body, maxPreamble)) // the status says enough
	_, _ = resp.Body.Close(), xml.Unmarshal(body, &said)
	resp.Body = io.NopCloser(bytes.NewReader(body))
	if region := cmp.Or(resp.Header.Get("X-Amz-Bucket-Region"), said.Region); region != "" && regionName.MatchString(region) {
		h.region.Store(&region)
	}
	return resp, nil
}
