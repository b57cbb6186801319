package disk

import "golang.org/x/sys/unix"

func freeBytes(st *unix.Statfs_t) uint64 { return st.Bavail * uint64(st.Bsize) }
