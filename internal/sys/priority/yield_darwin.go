package priority

func yieldCore() {}
