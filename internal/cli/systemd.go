package cli

import (
	"log/slog"
	"os"
	"strings"

	"github.com/alecthomas/kong"
	"github.com/coreos/go-systemd/v22/daemon"
)

// exitConfig is the code after which the units do not restart a node. They cannot use exitUsage,
// since a Go program that crashes exits with that too.
const exitConfig = 78

// announceStart lets `systemctl start` return. It waits for no other node, since they may be started only afterward.
func announceStart(logger *slog.Logger) {
	if _, err := daemon.SdNotify(false, daemon.SdNotifyReady); err != nil {
		logger.Warn("cannot tell systemd that this node has started", "err", err)
	}
}

// announceFailure has `systemctl status` show the cause, which it leaves out of the log's lines while it waits to restart the node.
func announceFailure(cause error) {
	_, _ = daemon.SdNotify(false, "STATUS="+strings.ReplaceAll(string(printable([]byte(cause.Error()))), "\n", " ")) // the log has it too
}

// codeForSystemd turns the exit code of a node with wrong settings into exitConfig, if its unit awaits announceStart.
func codeForSystemd(command *kong.Node, code int) int {
	if code == exitUsage && configFlag(command) != nil && os.Getenv("NOTIFY_SOCKET") != "" {
		return exitConfig
	}
	return code
}
