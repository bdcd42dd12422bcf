"""Refuses other versions of redis-py, since the package changes its inner methods. pyproject.toml says the same to pip."""

import redis

_OLDEST, _TOO_NEW = (7, 4), (8, 0)

if not _OLDEST <= tuple(int(part) for part in redis.__version__.split(".")[:2]) < _TOO_NEW:
    raise ImportError(f"regrid-redis needs redis-py from 7.4 and below 8, but this is {redis.__version__}")
