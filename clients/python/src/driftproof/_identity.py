"""Lets a worker prove that an earlier one on its machine is dead. journal/takeover.md has the argument.

The format of the files is that of the Go client, in internal/client/identity.
"""

import asyncio
import contextlib
import hashlib
import os
import secrets
import time
from pathlib import Path

from ._doors import Doors
from ._errors import DeniedError, DriftproofError
from ._tasks import Tasks, log, wait_up_to
from .v1 import driftproof_pb2 as pb

_LINE = 64
_LOCAL = {"ext2", "ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "tmpfs", "overlay"}  # the kernel keeps their locks
_KEEP_UNPROVEN = 7200
_TAKEOVER_WAIT, _LEAST_LOOK_PAUSE = 2, 0.1


class Identity:
    """A client's locked file, which names its sessions. It does nothing unless `take_over` has made that file."""

    def __init__(self, folder: str | os.PathLike[str] | None) -> None:
        self._wanted = bool(folder)
        self._path = Path(folder or "", f"{secrets.token_hex(16)}.identity")
        self._fd: int | None = None
        self._boot = self._cluster = ""
        self._header = b""
        self._lines: dict[int, bytes] = {}  # by secret
        self._watched: dict[Path, bytes | None] = {}  # with the contents at the first look
        self._dirty = self._writing = False
        self._looks, self._writes = Tasks(), Tasks()

    async def take_over(self, doors: Doors) -> None:
        """Make the file, and end the sessions of clients that have died."""
        if not self._wanted or self._fd is not None:
            return
        try:
            await asyncio.to_thread(self._create, doors.cluster)
        except OSError as error:
            log.warning("the identity folder cannot be used, so a crash will cost a lease time: %s", error)
            return
        looked = asyncio.Event()
        self._looks.start(self._watch(doors, looked))
        await wait_up_to(_TAKEOVER_WAIT, looked)

    async def _watch(self, doors: Doors, looked: asyncio.Event) -> None:
        """A client that was killed may keep its lock for seconds, so a locked file is watched until it changes."""
        loop = asyncio.get_running_loop()
        began = loop.time()
        await self._end_dead(doors)
        looked.set()
        while self._watched:
            await asyncio.sleep(max((loop.time() - began) / 4, _LEAST_LOOK_PAUSE))
            await self._end_dead(doors)

    def _create(self, cluster: str) -> None:
        self._boot, self._cluster = Path("/proc/sys/kernel/random/boot_id").read_text().strip(), cluster
        if not self._boot:
            raise OSError("the kernel's boot id is hidden")
        self._path = self._path.absolute()
        self._path.parent.mkdir(0o700, parents=True, exist_ok=True)
        self._watched = dict.fromkeys(self._path.parent.glob("*.identity"))
        unlocked = Path(f"{self._path}.new")  # nobody looks at it under this name
        fd = os.open(unlocked, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
        try:
            self._header = self._lock(fd)
            unlocked.rename(self._path)
        except OSError:
            os.close(fd)
            unlocked.unlink()
            raise
        self._fd = fd

    def _lock(self, fd: int) -> bytes:
        """Return the header that a file has if it was written where it now is."""
        import fcntl  # Windows lacks it

        if (system := _file_system(fd)) not in _LOCAL:
            raise OSError(f"its file system, of type {system!r}, is not known to be local")
        fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
        stat = os.fstat(fd)
        place = hashlib.sha256(f"{self._boot} {stat.st_dev} {stat.st_ino} {self._cluster}".encode())
        return f"driftproof-identity-1 {place.hexdigest()}".encode()[: _LINE - 1] + b"\n"

    def note(self, session: pb.Session, renewal: int) -> None:
        """Record a session's latest renewal, which is 0 at first. This does not wait for the disk."""
        self._lines[session.secret] = b"%21d%21d%21d\n" % (session.secret, session.opened, renewal)
        self._changed()

    def forget(self, session: pb.Session) -> None:
        self._lines.pop(session.secret, None)
        self._changed()

    def _changed(self) -> None:
        self._dirty = True
        if self._fd is not None and not self._writing:
            self._writing = True
            self._writes.start(self._write(self._fd))

    async def _write(self, fd: int) -> None:
        while self._dirty:
            self._dirty = False
            with contextlib.suppress(OSError):  # a file that is out of date costs only the takeover
                await asyncio.to_thread(_overwrite, fd, self._header + b"".join(self._lines.values()))
        self._writing = False

    async def close(self) -> None:
        """Remove the file. None of its sessions' leases may count as held any more."""
        self._looks.cancel()
        fd, self._fd = self._fd, None
        if fd is not None:
            with contextlib.suppress(OSError):
                self._path.unlink()
            await self._writes.wait()
            os.close(fd)  # an unlock would also be that of any forked child

    async def _end_dead(self, doors: Doors) -> None:
        """End all the sessions together, so that none is dealt the shards of another."""

        async def end(path: Path, closes: list[pb.CloseSessionRequest]) -> None:
            try:
                await asyncio.gather(*(doors.call("CloseSession", request, pb.Done) for request in closes))
            except DeniedError:
                return  # a client with the right key may follow
            except DriftproofError as error:
                log.warning("a dead worker's session was not ended, so its shards wait for its lease: %s", error)
            with contextlib.suppress(OSError):
                await asyncio.to_thread(path.unlink)

        await asyncio.gather(*(end(*dead) for dead in (await asyncio.to_thread(self._find_dead)).items()))

    def _find_dead(self) -> dict[Path, list[pb.CloseSessionRequest]]:
        dead = {}
        for path in list(self._watched):
            before = self._watched.pop(path)
            with (
                contextlib.suppress(OSError, ValueError),  # what cannot be read proves nothing
                open(path, "rb", opener=lambda at, flags: os.open(at, flags | os.O_NOFOLLOW | os.O_NONBLOCK)) as file,
            ):
                try:
                    header = self._lock(file.fileno())
                except BlockingIOError:
                    if len(text := file.read()) > _LINE and before in (None, text):
                        self._watched[path] = text
                    continue
                if header == file.read(_LINE):
                    dead[path] = [
                        pb.CloseSessionRequest(session=pb.Session(secret=secret, opened=opened), last_renewal=renewal)
                        for secret, opened, renewal in (map(int, line.split()) for line in file)
                    ]
                elif time.time() - path.stat().st_mtime > _KEEP_UNPROVEN:
                    path.unlink()
        return dead


def _overwrite(fd: int, text: bytes) -> None:
    os.ftruncate(fd, os.pwrite(fd, text, 0))


def _file_system(fd: int) -> str:
    mount = Path(f"/proc/self/fdinfo/{fd}").read_bytes().partition(b"mnt_id:")[2].split()[:1]
    for line in Path("/proc/self/mountinfo").read_bytes().splitlines():
        if line.split()[:1] == mount:
            return line.partition(b" - ")[2].split()[0].decode(errors="replace")
    return ""
