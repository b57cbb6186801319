package backup

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sets"
)

// A server's door gives out a backup in answer to a POST to Path, whose ReachParameter may hold a Reach. If it fails
// after the first byte, the stream lacks its checksum. A caller that gives CheckedParameter then finds the reason in the
// trailer ErrorTrailer. Any other may not look there, so its answer is broken off.
const (
	Path             = "/backup"
	ReachParameter   = "after"
	CheckedParameter = "checked"
	ErrorTrailer     = "Driftproof-Error"
)

// Request says which backup a caller wants.
type Request struct {
	Has Reach
	// Checked says that the caller makes sure by itself that no event is missing. Otherwise the server does.
	Checked bool
}

// ParseRequest reads the query of a POST to Path. Only the caller can check a backup of which it has a part already.
func ParseRequest(query url.Values) (Request, error) {
	has, err := ParseReach(query.Get(ReachParameter))
	return Request{Has: has, Checked: query.Has(CheckedParameter) || len(has) > 0}, err
}

// Reach has, for each set, the log index through which the caller has its runs already. A full backup's is empty.
type Reach []uint64

// Of returns the index after which a set's runs are wanted.
func (r Reach) Of(set wire.SetID) uint64 {
	if int(set) >= len(r) {
		return state.Origin
	}
	return r[set]
}

// Target returns the path and query that ask for the rest, for a caller that checks what it gets.
func (r Reach) Target() string {
	target, separator := Path+"?"+CheckedParameter, "&"+ReachParameter+"="
	for _, index := range r {
		target, separator = target+separator+strconv.FormatUint(index, 10), ","
	}
	return target
}

// ParseReach reads the value of ReachParameter.
func ParseReach(text string) (r Reach, _ error) {
	if text == "" {
		return nil, nil
	}
	for field := range strings.SplitSeq(text, ",") {
		index, err := strconv.ParseUint(field, 10, 64)
		if err != nil || index < state.Origin || len(r) == sets.Max {
			return nil, fmt.Errorf("%q takes a log index for each set, with commas between", ReachParameter)
		}
		r = append(r, index)
	}
	return r, nil
}

// errDiverged says that the caller's runs are not the start of the cluster's history, as after a recovery or an accepted loss.
var errDiverged = errors.New("the cluster's history does not go on from the last backup")

// ReadAnswer gives read the stream in a door's answer, and returns the door's own reason if it has failed.
func ReadAnswer(resp *http.Response, body io.Reader, read func(io.Reader) error) error {
	if resp.StatusCode != http.StatusOK {
		why, _ := io.ReadAll(io.LimitReader(body, 1<<10))
		if resp.StatusCode == http.StatusConflict {
			return fmt.Errorf("%w: %s", errDiverged, strings.TrimSpace(string(why)))
		}
		return errors.New(strings.TrimSpace(string(why)))
	}
	err := read(body)
	if why := resp.Trailer.Get(ErrorTrailer); why != "" {
		return errors.New(why)
	}
	return err
}
