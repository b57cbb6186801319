package archiver

import (
	"slices"
	"testing"
)

func TestSearchesForALostObjectAreSpacedOutUnlessAChangeWaits(t *testing.T) {
	var pace searchPace
	var due []int
	for round := range 208 {
		if pace.isDue(round == 200 || round == 201) {
			due = append(due, round)
		}
	}
	if !slices.Equal(due, []int{0, 1, 3, 7, 15, 31, 63, 127, 191, 200, 201, 202, 204}) {
		t.Errorf("the searches were in the rounds %v", due)
	}
}
