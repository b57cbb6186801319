package cli

import (
	"cmp"
	"fmt"
	"os"

	"github.com/alecthomas/kong"

	"github.com/driftproof/driftproof/internal/client/setting"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/fault"
)

// refuseKeys looks for a key in the arguments and in the variables. Its error takes the place of the parser's,
// which would repeat the value. The arguments of the command under `run` are that command's own business.
func refuseKeys(model *kong.Application, args, command []string) error {
	for i, arg := range args[:len(args)-max(len(command)-1, 0)] {
		if err := setting.RefuseKey(fmt.Sprint("argument ", i+1), arg); err != nil {
			return err
		}
	}
	refuse := func(name string) error { return setting.RefuseKey(name, os.Getenv(name)) }
	return cmp.Or(eachVariable(model, refuse), refuse(clock.EnvVar), refuse(fault.Env))
}

// trimVariables trims the flags' variables, and makes an empty one count as unset. Kong would parse it as the value.
func trimVariables(parser *kong.Kong) error {
	return eachVariable(parser.Model, func(name string) error {
		if value := setting.Trim(os.Getenv(name)); value != "" {
			return os.Setenv(name, value)
		}
		return os.Unsetenv(name)
	})
}

func eachVariable(model *kong.Application, f func(name string) error) error {
	return kong.Visit(model, func(v kong.Visitable, next kong.Next) error {
		if flag, ok := v.(*kong.Flag); ok {
			for _, name := range flag.Envs {
				if err := f(name); err != nil {
					return err
				}
			}
		}
		return next(nil)
	})
}
