package archive

import (
	"strings"
	"testing"
)

// Nothing here dials.
func TestNoPartOfAURLIsDropped(t *testing.T) {
	for location, cause := range map[string]string{
		"s3://b/p?endpoint=http://store:9000;region=r":          `"&"`,
		"s3://b/p?region=r;endpoint=http://store:9000":          `"&"`,
		"s3://b/p?region=r&amp;endpoint=http://store:9000":      `"&"`,
		"s3://b/p?region=r?endpoint=http://store:9000":          `"&"`,
		"s3://b/p?region=r,endpoint=http://store:9000":          `"&"`,
		"s3://b/p?endpoint=http://store:9000?region=r":          `"&"`,
		"s3://b/p?endpoint=http://store%zz":                     "cannot be read",
		"s3://b/p&endpoint=http://store:9000":                   `"?"`,
		"s3://b/p;endpoint=http://store:9000":                   `"?"`,
		`s3://b/p%3Fendpoint=http://store:9000`:                 `"?"`,
		"s3://b/p#1?endpoint=http://store:9000":                 `"#"`,
		"s3://b/p?endpoint=&region=r":                           "must start with http",
		"s3://b/p?endpoint=http://&region=r":                    "name a host",
		"s3://b/p?endpoint=http://one:9000&endpoint=http://two": "more than once",
		"s3://b/p?endpoint=http://id:secret@store":              "no user or password",
		"s3://store:9000/b":                                     "not a bucket's name",
		"s3://b/p?Endpoint=http://store:9000":                   "takes endpoint and region",
		"s3://b/p?endpoint=http://store:9000/b":                 "no path",
	} {
		if _, err := OpenBucket(location, "c"); err == nil || !strings.Contains(err.Error(), cause) || strings.Contains(err.Error(), "secret@") {
			t.Errorf("%s gave %v", location, err)
		}
	}
	a, err := parseURL("s3://b//p/q/?endpoint=http://[::1]:9000/&region=r")
	if err != nil || a.bucket != "b" || a.prefix != "p/q" || a.endpoint.Host != "[::1]:9000" || a.region != "r" {
		t.Errorf("a good URL gave %+v, %v", a, err)
	}
}

func FuzzURL(f *testing.F) {
	f.Add("s3://b/p?endpoint=http://store:9000&region=r")
	f.Add("s3://b/p?region=r;endpoint=http://store")
	f.Fuzz(func(t *testing.T, location string) {
		if a, err := parseURL(location); err == nil && strings.Contains(location, "endpoint=") && a.endpoint.String() == defaultEndpoint && !strings.Contains(location, "amazonaws") {
			t.Errorf("%q goes to Amazon", location)
		}
	})
}
