//go:build !linux

package lab

import "errors"

var errNoAffinity = errors.New("only Linux can hold a process to some cores")

func ownCores() []int                      { return nil }
func confine(int, []int) error             { return errNoAffinity }
func execOn([]int, string, []string) error { return errNoAffinity }
