package archive

import "testing"

func TestTheRootOfAMount(t *testing.T) {
	const table = `20 1 8:1 / / rw - ext4 /dev/sda1 rw
21 20 8:1 /var/lib/record /my\040record rw - ext4 /dev/sda1 rw
22 21 8:17 /volume /my\040record rw - ext4 /dev/sdb1 rw
`
	for point, want := range map[string]string{"/": "/", "/my record": "/volume", "/other": ""} {
		if got := mountRoot(table, point); got != want {
			t.Errorf("%s shows %q, want %q", point, got, want)
		}
	}
}
