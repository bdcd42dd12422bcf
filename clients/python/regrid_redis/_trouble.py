"""Tells a connection's errors from the program's own, since a signal's handler may raise an OSError anywhere."""

import inspect
import itertools
import signal
import traceback
from types import FrameType


class Trouble(OSError):
    """A node or the way to it has failed. The package acts on no other OSError."""


class Silence(Trouble, TimeoutError):
    """Nothing came in time."""


def trouble_from(error: OSError) -> OSError:
    """Return what a wire raises for an error that came out of its socket."""
    if isinstance(error, Trouble) or is_from_a_handler(error):
        return error
    return Silence(*error.args) if isinstance(error, TimeoutError) else Trouble(*error.args)


def is_from_a_handler(error: BaseException) -> bool:
    frames = [frame for frame, _ in traceback.walk_tb(error.__traceback__)]
    return any(_is_handler(frame, interrupted) for interrupted, frame in itertools.pairwise(frames))


def is_in_a_handler() -> bool:
    return any(frame.f_back and _is_handler(frame, frame.f_back) for frame, _ in traceback.walk_stack(inspect.currentframe()))


def _is_handler(frame: FrameType, interrupted: FrameType) -> bool:
    """A handler is given the frame that it interrupts. One that has deleted its arguments is known by its code."""
    names, rest, _, values = inspect.getargvalues(frame)
    if any(name not in values for name in [*names, *filter(None, [rest])]):
        return any(getattr(signal.getsignal(number), "__code__", None) is frame.f_code for number in signal.valid_signals())
    more = values[rest] if rest and isinstance(values[rest], tuple) else ()
    return any(argument is interrupted for argument in [*map(values.get, names), *more])
