"""What a forked child inherits and must not use: gRPC's state, and the event loop's handlers of signals."""

import gc
import os
import signal
import threading

from ._errors import InvalidError

_user_of_grpc: int | None = None
_signals: list[signal.Signals] = []
_forking = threading.local()


def claim_grpc() -> None:
    """gRPC has one polling thread and one wake-up socket for a process. A child gets only the socket."""
    global _user_of_grpc
    if _user_of_grpc not in (None, os.getpid()):
        raise InvalidError(
            "this process was forked from one that had used a client, and gRPC does not work after a fork: "
            'start it with multiprocessing.get_context("spawn"), or fork before any client connects'
        )
    if _user_of_grpc is None and hasattr(os, "register_at_fork"):
        # A child that collected its parent's last channel would wait for that thread for ever.
        os.register_at_fork(after_in_child=gc.freeze)
    _user_of_grpc = os.getpid()


def spare_forked_children(*numbers: signal.Signals) -> None:
    """The loop's handlers do nothing in a child, which could then not be stopped, or would stop its parent."""
    if not _signals and hasattr(os, "register_at_fork"):
        os.register_at_fork(before=_hold, after_in_parent=_release, after_in_child=_restore_defaults)
    _signals[:] = numbers


def _hold() -> None:
    """A signal that comes before the child has its handlers back must wait for them."""
    _forking.mask = signal.pthread_sigmask(signal.SIG_BLOCK, _signals)


def _release() -> None:
    signal.pthread_sigmask(signal.SIG_SETMASK, _forking.mask)


def _restore_defaults() -> None:
    signal.set_wakeup_fd(-1)
    for number in _signals:
        if getattr(signal.getsignal(number), "__module__", "").startswith(("asyncio", "uvloop")):
            signal.signal(number, signal.default_int_handler if number == signal.SIGINT else signal.SIG_DFL)
    _release()
