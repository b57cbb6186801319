package sets

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/pb"
)

// What is known of the archive's places only grows: a place is added, gains an alias, or is emptied. So two accounts merge into
// the same one in any order, and a log that has gone back takes the nodes' account without a choice. See journal/archive-address.md.

func comparePlaces(a, b *pb.ArchivePlace) int {
	return cmp.Or(cmp.Compare(a.GetFolder(), b.GetFolder()), cmp.Compare(a.GetClaim(), b.GetClaim()), cmp.Compare(a.GetAddress(), b.GetAddress()))
}

// MergePlaces returns all that two accounts say. That is known itself if news adds nothing. It changes neither.
func MergePlaces(known *pb.ArchivePlaces, news ...*pb.ArchivePlace) *pb.ArchivePlaces {
	for _, p := range news {
		places := known.GetPlaces()
		i, found := slices.BinarySearchFunc(places, p, comparePlaces)
		merged, end := &pb.ArchivePlace{Address: p.GetAddress(), Folder: p.GetFolder(), Claim: p.GetClaim(), Emptied: p.GetEmptied()}, i
		aliases := p.GetAliases()
		if found {
			merged.Emptied, aliases, end = merged.Emptied || places[i].GetEmptied(), slices.Concat(aliases, places[i].GetAliases()), i+1
		}
		if merged.Aliases = slices.Compact(slices.Sorted(slices.Values(aliases))); !found || !proto.Equal(merged, places[i]) {
			known = &pb.ArchivePlaces{Places: slices.Replace(slices.Clone(places), i, end, merged)}
		}
	}
	return known
}

// ReportedPlaces returns all that some nodes say of the places, beside what is known.
func ReportedPlaces(known *pb.ArchivePlaces, reports map[uint64]Report) *pb.ArchivePlaces {
	for _, r := range reports { // the order does not matter
		known = MergePlaces(known, r.GetArchive().GetPlaces()...)
	}
	return known
}

// CurrentPlace returns the archive, or nil if none has been attached.
func CurrentPlace(known *pb.ArchivePlaces) *pb.ArchivePlace {
	if places := known.GetPlaces(); len(places) > 0 {
		return places[len(places)-1]
	}
	return nil
}

// LeftPlaces returns the places that the archive has left, and that may still have objects. The oldest comes first.
func LeftPlaces(known *pb.ArchivePlaces) (left []*pb.ArchivePlace) {
	for _, p := range known.GetPlaces() {
		if !p.GetEmptied() && p != CurrentPlace(known) {
			left = append(left, p)
		}
	}
	return left
}

// LeadsTo reports whether an address is known to lead to a place.
func LeadsTo(address string, p *pb.ArchivePlace) bool {
	return address == p.GetAddress() || slices.Contains(p.GetAliases(), address)
}
