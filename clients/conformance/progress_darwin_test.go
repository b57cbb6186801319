package conformance

func aConnectThatHangsIsOutrun(w *world) { w.Skip("only Linux lets a test drop packets") }
