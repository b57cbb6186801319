package archive

import (
	"errors"
	"fmt"
	"net/url"
	"path"
	"regexp"
	"strings"
)

const defaultEndpoint = "https://s3.amazonaws.com"

// IsURL reports whether a location is meant as a URL, even a mistyped one, and not as a folder.
func IsURL(location string) bool {
	return strings.Contains(location, "://") || strings.HasPrefix(strings.ToLower(location), "s3:")
}

// FolderName returns the name of one of a cluster's numbered folders at an address.
func FolderName(cluster string, folder uint32) string {
	if folder == 0 {
		return cluster
	}
	return fmt.Sprintf("%s.%d", cluster, folder)
}

// s3Address is s3://BUCKET/PREFIX?endpoint=URL&region=REGION.
type s3Address struct {
	bucket, prefix, region string
	endpoint               *url.URL
}

// CheckURL fails unless all of a URL has a meaning.
func CheckURL(location string) error {
	_, err := parseURL(location)
	return err
}

var (
	bucketName = regexp.MustCompile(`^[A-Za-z0-9._-]+$`)
	regionName = regexp.MustCompile(`^[A-Za-z0-9._-]*$`)
	// strayOption is an option that a wrong separator has made a part of the prefix.
	strayOption = regexp.MustCompile(`(?i)(endpoint|region)\s*=`)
)

// parseURL drops no part of a URL. One whose endpoint was lost would send the keys and the events to Amazon.
func parseURL(location string) (a s3Address, _ error) {
	u, err := url.Parse(location)
	switch {
	case err != nil || u.Scheme != "s3" || u.Host == "" || u.User != nil:
		return a, errors.New("an archive is a folder or s3://BUCKET/PREFIX?endpoint=URL&region=REGION, with the keys in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	case strings.Contains(location, "#"):
		return a, errors.New(`the S3 URL has a "#", which would end it: write %23 for that character`)
	case strayOption.MatchString(u.Host + u.Path):
		return a, errors.New(`the S3 URL needs a "?" before endpoint= and region=`)
	case !bucketName.MatchString(u.Host):
		return a, fmt.Errorf("%q is not a bucket's name: the store's address goes after ?endpoint=", u.Host)
	}
	query, err := url.ParseQuery(u.RawQuery)
	if err != nil {
		return a, fmt.Errorf(`the S3 URL's options cannot be read (%w): join endpoint= and region= with "&"`, err)
	}
	for key, values := range query {
		if key != "endpoint" && key != "region" {
			return a, fmt.Errorf("an archive's URL takes endpoint and region, not %q", key)
		} else if len(values) > 1 {
			return a, fmt.Errorf("the S3 URL gives %s more than once", key)
		}
	}
	a = s3Address{bucket: u.Host, prefix: strings.Trim(path.Clean("/"+u.Path), "/"), region: query.Get("region")}
	if !regionName.MatchString(a.region) {
		return a, fmt.Errorf(`%q is not a region: join endpoint= and region= with "&"`, a.region)
	}
	endpoint := defaultEndpoint
	if query.Has("endpoint") { // an empty one is a variable that was not set
		endpoint = query.Get("endpoint")
	}
	switch a.endpoint, err = url.Parse(endpoint); {
	case err != nil || a.endpoint.Scheme != "http" && a.endpoint.Scheme != "https" || a.endpoint.Hostname() == "":
		return a, fmt.Errorf("the archive's endpoint %q must start with http:// or https://, and name a host", endpoint)
	case a.endpoint.User != nil:
		return a, errors.New("the archive's endpoint must have no user or password: the keys go in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	case strings.ContainsAny(endpoint, "?#=,; "):
		return a, fmt.Errorf(`the archive's endpoint %q must be only a host and a port: join endpoint= and region= with "&"`, endpoint)
	case strings.Trim(a.endpoint.Path, "/") != "":
		return a, fmt.Errorf("the archive's endpoint %q must have no path: the bucket and prefix go after s3://", endpoint)
	}
	return a, nil
}
