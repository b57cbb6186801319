package knob
import ("os";"strconv";"time")
func D(n string, d int) time.Duration { if v,err:=strconv.Atoi(os.Getenv("K_"+n));err==nil{d=v}; return time.Duration(d)*time.Microsecond }
