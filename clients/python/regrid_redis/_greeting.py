"""Remembers how the client set up its connection, so that a link to any node can be set up alike."""

from collections.abc import Awaitable, Callable, Sequence

from ._commands import name_of
from ._resp import Command
from ._trouble import Trouble, is_from_a_handler

Credentials = Callable[[], Awaitable[Sequence[str | bytes]]]


class NoCredentials(Trouble):
    """The provider has failed, which no other node would mend."""


def _named(login: Command) -> Command:
    return [b"default", *login] if len(login) == 1 else login


class Greeting:
    def __init__(self, provider: Credentials | None) -> None:
        self.login: Command = []  # the arguments of AUTH
        self.settings: dict[bytes, Command] = {}
        self._provider = provider
        self._provided: bool | None = False  # whether the login came from the provider, once that has been looked into

    @property
    def resp3(self) -> bool:
        return name_of(self.settings.get(b"hello", []), 1) == b"3"

    @property
    def own_login(self) -> Command:
        """The user and the password, if there are any and they are not the provider's."""
        return [] if self._provided else _named(self.login)

    def note(self, command: Command) -> Callable[[], None]:
        """Take in a command before it is sent, since it may replace a password that no longer works. Return the undoing."""
        before = self.login, self._provided, dict(self.settings)
        name = name_of(command)
        if name == b"reset":
            self.login, self._provided, self.settings = [], False, {}
        elif name == b"auth":
            self.login, self._provided = command[1:], None
        elif name == b"client":
            self.settings[b" ".join(command[1:-1])] = command
        elif name_of(command, 2) == b"auth":
            self.login, self._provided, self.settings[name] = command[3:5], None, command[:2] + command[5:]
        else:
            self.settings[name] = command

        def undo() -> None:
            self.login, self._provided, self.settings = before

        return undo

    def want_login(self) -> None:
        """Have a connection that began without one ask the provider from now on."""
        self._provided = True

    async def vet(self) -> None:
        """Find out whether a new login is the provider's. Any other must stay as it is, or a failover would change the user."""
        if self._provided is None:
            self._provided = _named(await self._provide()) == _named(self.login)

    async def _provide(self) -> Command:
        try:
            return [word.encode() if isinstance(word, str) else word for word in await self._provider()] if self._provider else []
        except Exception as error:
            if is_from_a_handler(error):
                raise
            raise NoCredentials(f"the credential provider failed: {error!r}") from error

    async def commands(self) -> list[Command]:
        if self._provided:
            self.login = await self._provide()
        login = [[b"AUTH", *self.login]] if self.login else []
        return login + list(self.settings.values())
