package main

import (
	"context"
	"net"
	"reflect"

	"github.com/driftproof/driftproof"
)

// allowDatagrams undoes what setting Dialer does to renewals. Older clients lack the field.
func allowDatagrams(config *driftproof.Config) {
	if field := reflect.ValueOf(config).Elem().FieldByName("DatagramDialer"); field.IsValid() {
		field.Set(reflect.ValueOf(func(ctx context.Context, addr string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "udp", addr)
		}))
	}
}
