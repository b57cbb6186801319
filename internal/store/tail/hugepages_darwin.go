package tail

func preferHugePages([]byte) {}
