package run

func yieldCore() {}
