"""What WATCH has set up for the next EXEC."""

from ._resp import Command


class Watch:
    """It belongs to the client's connection object, which may connect anew without a word. Its EXEC must still be guarded."""

    def __init__(self) -> None:
        self.clear()

    def clear(self) -> None:
        self.guards: Command = []  # the keys and their stamps
        self.refused = False  # whether it was, or a command behind it

    @property
    def armed(self) -> bool:
        return self.refused or bool(self.guards)
