package replica

import (
	"fmt"
	"maps"
	"testing"
)

func TestOnlyABusyDoorWithAMuchIdlerPartnerShedsLoad(t *testing.T) {
	for name, c := range map[string]struct {
		mib  []uint64
		want map[string]string
	}{
		"one door":          {[]uint64{200}, nil},
		"nearly even":       {[]uint64{100, 80, 90}, nil},
		"all far from full": {[]uint64{30, 0}, nil},
		"two pairs":         {[]uint64{60, 200, 100, 0, 120}, map[string]string{"200": "100 MiB to 0", "120": "30 MiB to 60"}},
	} {
		var doors []doorLoad
		for _, mib := range c.mib {
			addr := fmt.Sprint(mib)
			doors = append(doors, doorLoad{addr, mib << 20, &doorLink{gateway: addr}})
		}
		got := map[string]string{}
		for from, shed := range pairDoors(doors) {
			got[from.gateway] = fmt.Sprintf("%d MiB to %s", shed.GetBytesPerSecond()>>20, shed.GetTo())
		}
		if !maps.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
