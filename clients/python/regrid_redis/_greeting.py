"""Remembers how the client set up its connection, so that a link to any node can be set up alike."""

from collections.abc import Awaitable, Callable, Sequence

from ._commands import name_of
from ._resp import Command

Credentials = Callable[[], Awaitable[Sequence[str | bytes]]]


class Greeting:
    def __init__(self, provider: Credentials | None) -> None:
        self.login: Command = []  # the arguments of AUTH
        self.settings: dict[bytes, Command] = {}
        self._provider = provider

    @property
    def resp3(self) -> bool:
        return name_of(self.settings.get(b"hello", []), 1) == b"3"

    def note(self, command: Command) -> Callable[[], None]:
        """Take in a command before it is sent, since it may replace a password that no longer works. Return the undoing."""
        before = self.login, dict(self.settings)
        name = name_of(command)
        if name == b"reset":
            self.login, self.settings = [], {}
        elif name == b"auth":
            self.login = command[1:]
        elif name == b"client":
            self.settings[b" ".join(command[1:-1])] = command
        elif name_of(command, 2) == b"auth":
            self.login, self.settings[name] = command[3:5], command[:2] + command[5:]
        else:
            self.settings[name] = command

        def undo() -> None:
            self.login, self.settings = before

        return undo

    async def commands(self) -> list[Command]:
        if self.login and self._provider:
            try:
                self.login = [word.encode() if isinstance(word, str) else word for word in await self._provider()]
            except Exception as error:
                raise ConnectionError(f"the credential provider failed: {error!r}") from error
        login = [[b"AUTH", *self.login]] if self.login else []
        return login + list(self.settings.values())
