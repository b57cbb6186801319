"""The cursor of a source that numbers its items. The Go client's `Source` explains it, and has the same cursors."""

import asyncio
import re
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Generic, Protocol, TypeVar

from ._errors import InvalidError, SourceChangedError
from ._outbox import Outbox

T_contra = TypeVar("T_contra", contravariant=True)

_DOUBTED, _AGED, _NO_ITEM = "!", "~", "-"
_CURSOR = re.compile(r"([0-9]+)(?: ([0-9a-f]+) ([0-9a-f]+|-)([!~]?))?")
_RECREATED = "it has been created again, and its numbers are those of other items"


@dataclass(frozen=True, kw_only=True)
class SourceInfo:
    """What a source says about one of its partitions."""

    history: str | bytes
    """It changes when the partition is created again, as a topic's id or a stream's time of creation does."""
    first: int
    """The number of the oldest item that is kept."""
    end: int
    """The number of the next item to be written."""
    origin: int = 0
    """The number of a new partition's first item: 0 in Kafka, and 1 in JetStream."""
    copies: bool = False
    """Go on in another history that has the last stored item. Set it only if no writer can repeat an identity."""
    never_reuses: bool = False
    """Go on although the last stored item was dropped while no worker ran, which is otherwise refused.

    Set it only if the source never loses an item that it has shown. See journal/source-cursors.md.
    """


class _Appender(Protocol[T_contra]):
    cursor: bytes

    async def send(self, *events: T_contra, cursor: bytes) -> object: ...


def latest_cursor(to: _Appender[T_contra]) -> bytes:
    """Return the cursor that a block or a lease has last sent, or else that of its grant."""
    outbox: Outbox | None = getattr(to, "_outbox", None)
    return (outbox.cursor if outbox else b"") or to.cursor


def checksum(data: str | bytes) -> str:
    """FNV-1a of 64 bits."""
    value = 0xCBF29CE484222325
    for byte in data.encode() if isinstance(data, str) else data:
        value = (value ^ byte) * 0x100000001B3 & 0xFFFFFFFFFFFFFFFF
    return f"{value:x}"


async def resume_source(to: _Appender[T_contra], info: SourceInfo) -> "Source[T_contra]":
    """Check the cursor of a block or a lease against its source, and raise SourceChangedError if items may be skipped.

    Read from `Source.next` on, and give each item to `Source.send`. With no cursor, reading starts at the oldest item.
    A second call under one grant goes on from the latest cursor that was sent.
    """
    source = Source(to, info)
    await source._resume(info)
    return source


class Source(Generic[T_contra]):
    """Keeps a source's cursor. Calls take turns, and once one has raised SourceChangedError, all do.

    If the connection to the source breaks, return from the handler, or call `check` before you read on.
    """

    def __init__(self, to: _Appender[T_contra], info: SourceInfo) -> None:
        self._to, self._origin, self._never_reuses = to, info.origin, info.never_reuses
        self._history, self._due = checksum(info.history), max(info.first, info.origin)
        self._unchecked = False  # until the item before `_due` has been read again, or may be done without
        self._missed = False  # the latest check did not get that item, though the source had older ones
        self._saved_history = self._saved_item = self._mark = ""  # what the latest cursor says
        self._starts = range(0)  # with no cursor, the numbers at which it may start, until it has stored an item
        self._turn = asyncio.Lock()
        self._refusal = ""

    async def _resume(self, info: SourceInfo) -> None:
        if cursor := latest_cursor(self._to):
            fields = _CURSOR.fullmatch(cursor.decode(errors="replace").strip())
            if not fields or int(fields[1]) >= 1 << 63:
                rule = "it must be a number, alone or with two checksums"
                raise InvalidError(f"the cursor {cursor!r} is not a source's: {rule}")
            count, self._saved_history, self._saved_item, self._mark = fields.groups("")
            self._due, self._unchecked = info.origin + int(count), int(count) > 0
            if self._recreated and not (self._unchecked and info.first < self._due <= info.end and info.copies):
                raise self._changed(_RECREATED)
            await self._check(info)
        else:
            self._starts = range(self._due, info.end + 1)
        if not self._unchecked and not self._saved_history:
            await self._save(self._due, _NO_ITEM)

    @property
    def next(self) -> int:
        """The number of the item to read next. At first that is the last one stored, if the source still has it."""
        return self._due - self._unchecked

    async def check(self, info: SourceInfo, identify: Callable[[int], Awaitable[str | bytes | None]]) -> None:
        """Compare the cursor with what the source says now.

        Call it every few seconds while the source is quiet: if that has dropped the last stored item, this notes so in
        the cursor, without which the next grant would refuse to go on. Call it also before you send a reader's first
        item, or its first after a quiet time or a reconnect, since the source may have changed meanwhile.

        It may await `identify` with the number of the last stored item. That must read the item from the source anew,
        and return the identity that `send` would get for it, or None if it is gone. It must not call this object.
        """
        async with self._turn:
            if self._refusal:
                raise self._changed(self._refusal)
            await self._check(info)
            if self._knows_last and not self._unchecked and info.first < self._due:
                self._missed = True
                if (identity := await identify(self._due - 1)) is not None:
                    self._missed = False
                    await self._compare_last(checksum(identity))

    async def _check(self, info: SourceInfo) -> None:
        due, first, outdated = self._due, max(info.first, self._origin), "or an outdated server has answered"
        if checksum(info.history) != self._history:
            # With a count alone, the next grant would trust it, whatever items it then finds.
            raise self._changed(_RECREATED) if self._saved_history else await self._doubt(_RECREATED)
        if info.end < due:
            raise await self._doubt(f"it ends before item {due - 1}, which was stored, so it has lost items {outdated}")
        if first > due:
            if first not in self._starts:
                raise self._dropped(first)
            await self._save(first, _NO_ITEM)
        elif first < due and (self._mark == _AGED or (self._saved_item == _NO_ITEM and not self._mark)):
            raise await self._doubt(f"it has the item {first}, which it had dropped, so it has gone back {outdated}")
        elif self._unchecked:
            if first == due:
                self._do_without_last()
        elif self._knows_last and first == due:
            await self._note(_AGED)

    async def send(self, number: int, identity: str | bytes, *events: T_contra) -> None:
        """Send the events of the item with this number, unless they are stored already. An item may have none.

        The identity must tell the item from any other that could get its number: give its time and its content.
        """
        async with self._turn:
            if self._refusal:
                raise self._changed(self._refusal)
            await self._send(number, checksum(identity), events)

    async def _send(self, number: int, item: str, events: tuple[T_contra, ...]) -> None:
        if self._unchecked and number == self._due - 1:
            await self._compare_last(item)
            return
        if self._unchecked and self._recreated:
            raise self._changed(_RECREATED)
        if number < self._due and number not in self._starts:
            raise await self._doubt(f"it gave item {number} where {self._due} was due")
        if number > self._due:
            raise self._dropped(number)
        if self._unchecked or self._missed:
            self._do_without_last()
        await self._save(number + 1, item, *events)

    @property
    def _recreated(self) -> bool:
        return self._saved_history not in ("", self._history)

    @property
    def _knows_last(self) -> bool:
        return self._saved_item not in ("", _NO_ITEM)

    def _changed(self, why: str) -> SourceChangedError:
        self._refusal = why
        return SourceChangedError(why)

    async def _doubt(self, why: str) -> SourceChangedError:
        """Note a refusal in the cursor, so that it lasts even if the source then drops the evidence."""
        refusal = self._changed(why)
        await self._note(_DOUBTED)
        return refusal

    def _dropped(self, next_kept: int) -> SourceChangedError:
        return self._changed(f"it has dropped the items {self._due} to {next_kept - 1}, which were not yet stored")

    def _do_without_last(self) -> None:
        if self._recreated:
            raise self._changed(_RECREATED)
        seek = f"set the cursor to {self._due - self._origin} with `driftproof pool seek`"
        if self._mark == _DOUBTED:
            raise self._changed(
                "it was seen to have lost items, and has dropped whatever got their numbers. "
                f"If only an outdated server had answered, {seek}"
            )
        if self._knows_last and not self._mark and not self._never_reuses:
            raise self._changed(
                "it dropped the last stored item before older ones or while no worker looked, "
                f"so it may have used numbers again. If it has not, {seek}"
            )
        self._unchecked = False

    async def _compare_last(self, item: str) -> None:
        same, number = self._saved_item == item, self._due - 1
        if same and not self._recreated and self._mark != _DOUBTED:
            self._unchecked = False
        elif same or not self._saved_item:
            await self._save(self._due, item)
        elif self._recreated:
            raise self._changed(_RECREATED)
        else:
            cause = "so it has lost items and used their numbers again"
            raise await self._doubt(f"its item {number} is not the one that was stored, {cause}")

    def _cursor(self, due: int, history: str, item: str) -> bytes:
        return f"{due - self._origin} {history} {item}".encode()

    async def _save(self, due: int, item: str, *events: T_contra) -> None:
        await self._to.send(*events, cursor=self._cursor(due, self._history, item))
        self._due, self._unchecked, self._missed = due, False, False
        self._saved_history, self._saved_item, self._mark = self._history, item, ""
        if item != _NO_ITEM:
            self._starts = range(0)

    async def _note(self, mark: str) -> None:
        if self._mark != mark:
            history, item = self._saved_history or self._history, self._saved_item or _NO_ITEM
            await self._to.send(cursor=self._cursor(self._due, history, item + mark))
            self._mark = mark
