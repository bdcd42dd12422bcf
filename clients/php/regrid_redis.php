<?php

// Sets phpredis 5.3 or 6 up for regrid's agent. Left to itself, it gives false for most errors as for an absent key,
// misreads an error of EXEC, and after some timeouts gives each call the reply of the one before.
// It declares no strict types, since those would apply to the arguments that it passes on for its callers.

namespace Regrid;

use Closure;
use LogicException;
use RedisException;
use ReflectionClass;
use ReflectionMethod;

if (!preg_match('/^(5\.3|6)\./', (string) phpversion('redis'))) {
    throw new LogicException('Regrid\Redis needs phpredis 5.3 or 6, and has found ' . (phpversion('redis') ?: 'none'));
}

// phpredis has no hook for its replies, so each of its 200 commands is overridden. Libraries demand a \Redis, which rules a wrapper out.
eval('declare(strict_types=1); namespace Regrid; trait Commands {' . implode(array_map(
    function (ReflectionMethod $method): string {
        $local = '/^(_.*|close|isConnected|clear.*|get(Auth|DBNum|Host|LastError|Mode|Option|PersistentID|Port|.*Timeout|.*Bytes))$/';
        $handler = preg_match('/^(p?(connect|open)|setOption|auth)$/', $method->name) ? 'setUp' : 'send';
        $type = str_replace('Redis', '\Redis', (string) $method->getReturnType()) ?: 'mixed';
        // An override must keep to phpredis 6's type, though the original does not. So a queued pexpire cannot give the object.
        $queued = preg_match('/Redis|mixed/', $type) ? '$this' : ['int' => '0', 'int|false' => '0', 'array' => '[]'][$type] ?? 'true';
        $override = "public function $method->name(...\$arguments): $type {
            \$reply = \$this->$handler('$method->name', \$arguments); return \$reply === \$this ? $queued : \$reply; }";
        return preg_match($local, $method->name) ? '' : $override;
    },
    (new ReflectionClass(\Redis::class))->getMethods(),
)) . '}');

/** Is a \Redis whose calls throw a RedisException for every error but NOSCRIPT, so that false is always an answer. */
class Redis extends \Redis
{
    use Commands;

    /** It waits this many seconds longer than the agent, so that it hears the outcome. */
    private const MARGIN = 2;
    /** The last argument of these is the time for which they wait. */
    private const WAITS = ['blmove', 'blPop', 'brPop', 'brpoplpush', 'bzPopMax', 'bzPopMin'];
    /** And the first of these. */
    private const WAITS_FIRST = ['blmpop', 'bzmpop'];
    /** In a pipeline, phpredis gives false for an error of these, and notes nothing. They have no other false. */
    private const LISTS = [
        'blPop', 'brPop', 'bzPopMax', 'bzPopMin', 'getKeys', 'getMultiple', 'hKeys', 'hVals', 'keys', 'lGetRange', 'lrange',
        'mget', 'sDiff', 'sGetMembers', 'sInter', 'sMembers', 'sUnion', 'time', 'zRange', 'zRangeByLex', 'zRangeByScore',
        'zRevRange', 'zRevRangeByLex', 'zRevRangeByScore', 'zReverseRange', 'geohash', 'xclaim', 'xinfo', 'xrange', 'xread',
        'xreadgroup', 'xrevrange',
    ];
    /** After a last step that echoes this, the agent gives an error of EXEC to each step, behind "ERR ". */
    private const LAST_STEP = 'regrid:errors-by-step';

    private float $patience;
    /** How long the commands that have been queued may wait. */
    private float $wait = 0;
    private bool $inMulti = false;
    /** @var ?list<string> What each reply of an open pipeline is: a 'list', an 'other', or 'queued' for none of its own. */
    private ?array $pipeline = null;
    /** @var array<string, bool> Says of each watched key whether its connection is still there. */
    private array $watched = [];
    /** @var array<string, array{string, array}> The calls that have set the connection up, each with its arguments. */
    private array $settings = [];
    /** Is set if phpredis may have given the connection up for good, as it does when the agent is away. */
    private bool $dead = false;

    /** The host may be a socket's path. The timeout is the agent's, in seconds. */
    public function __construct(string $host = '127.0.0.1', int $port = 6379, float $timeout = 5)
    {
        parent::__construct();
        $this->patience = $timeout + self::MARGIN;
        $this->connect($host, preg_match('~^(unix://)?/~', $host) ? 0 : $port, $this->patience, null, 0, $this->patience);
    }

    public function watch(mixed ...$keys): \Redis|bool
    {
        $reply = $this->send('watch', $keys);
        $this->watched = array_fill_keys(is_array($keys[0]) ? $keys[0] : $keys, true) + $this->watched;
        return $reply;
    }

    public function unwatch(): \Redis|bool
    {
        $this->watched = $this->inMulti ? $this->watched : [];
        return $this->send('unwatch', []);
    }

    public function pipeline(): static
    {
        $this->revive();
        parent::pipeline();
        $this->pipeline ??= [];
        return $this;
    }

    public function multi(mixed $mode = self::MULTI): static
    {
        if ($mode === self::PIPELINE) {
            return $this->pipeline();
        }
        if ($this->inMulti) {
            return $this;
        }
        if (in_array(false, $this->watched, true)) {
            $this->watched = [];
            $this->close();
            throw new RedisException('EXECABORT Transaction discarded because the connection of its WATCH was lost.');
        }
        if ($this->pipeline === null) {
            $this->revive();
            parent::pipeline(); // which forgets the steps of a transaction that has broken off
            parent::discard();
        }
        $this->inMulti = true;
        // phpredis's own transaction within a pipeline drops an error of EXEC.
        return $this->pipeline === null ? $this->send('multi', []) : $this->send('rawcommand', ['MULTI']);
    }

    public function exec(): \Redis|array|false
    {
        if ($this->pipeline === null) {
            return $this->inMulti ? $this->commit() : false;
        }
        if (!$this->inMulti) {
            return $this->flush();
        }
        [$this->inMulti, $this->watched] = [false, []];
        return $this->send('rawcommand', ['EXEC']);
    }

    public function discard(): bool
    {
        $this->watched = $this->inMulti && $this->pipeline === null ? [] : $this->watched;
        [$this->inMulti, $this->pipeline, $this->wait] = [false, null, 0];
        return $this->attempt(fn (): bool => parent::discard());
    }

    /** The next call connects anew. */
    public function close(): bool
    {
        if ($this->pipeline !== null) {
            parent::discard();
        }
        [$this->inMulti, $this->pipeline, $this->wait] = [false, null, 0];
        $this->watched = array_map(fn (): bool => false, $this->watched);
        $this->dead = $this->dead || !parent::close();
        return !$this->dead;
    }

    public function scan(mixed &$cursor, mixed ...$options): array|false
    {
        return $this->page('scan', [&$cursor, ...$options], $cursor);
    }

    public function hscan(mixed $key, mixed &$cursor, mixed ...$options): array|false
    {
        return $this->page('hscan', [$key, &$cursor, ...$options], $cursor);
    }

    public function sscan(mixed $key, mixed &$cursor, mixed ...$options): array|false
    {
        return $this->page('sscan', [$key, &$cursor, ...$options], $cursor);
    }

    public function zscan(mixed $key, mixed &$cursor, mixed ...$options): array|false
    {
        return $this->page('zscan', [$key, &$cursor, ...$options], $cursor);
    }

    /** phpredis takes an error for the end of a scan, and leaves its text unread. */
    private function page(string $method, array $arguments, mixed $cursor): array|false
    {
        $page = $this->send($method, $arguments);
        if ($page === false && $cursor !== 0) {
            $this->close();
            throw new RedisException("ERR the agent has refused $method");
        }
        return $page;
    }

    private function setUp(string $method, array $arguments): mixed
    {
        $serializes = $method === 'setOption' && (int) $arguments[0] === self::OPT_SERIALIZER && $arguments[1];
        if ($serializes && version_compare(phpversion('redis'), '6', '>=')) {
            throw new LogicException('under phpredis 6 a subclass cannot give what lPop and others unserialize, so serialize values yourself');
        }
        if ($method === 'auth' || $method === 'setOption') {
            $this->revive();
        } else {
            [$this->settings, $this->dead, $this->inMulti, $this->pipeline] = [[], false, false, null];
            $this->watched = array_map(fn (): bool => false, $this->watched);
        }
        $reply = $method === 'auth' ? $this->send($method, $arguments) : parent::$method(...$arguments);
        if ($reply !== false) {
            $this->settings[$method === 'setOption' ? "option $arguments[0]" : $method] = [$method, $arguments];
        }
        return $reply;
    }

    private function revive(): void
    {
        foreach ($this->dead ? $this->settings : [] as [$method, $arguments]) {
            parent::$method(...$arguments) ?: throw new RedisException("$method has failed on a new connection");
        }
        $this->dead = false;
    }

    private function send(string $method, array $arguments): mixed
    {
        if ($method === 'lPos') { // phpredis 6 takes its error for an absent element.
            return $this->send('rawcommand', $this->wordsOfLPos(...$arguments));
        }
        $this->wait += match (true) {
            $this->inMulti => 0,
            in_array($method, self::WAITS, true) => end($arguments) ?: INF,
            in_array($method, self::WAITS_FIRST, true) => reset($arguments) ?: INF,
            default => 0,
        };
        if ($this->pipeline !== null) {
            return $this->enqueue($method, $arguments);
        }
        $reply = $this->attempt(fn (): mixed => parent::$method(...$arguments));
        $error = $reply === false || $method === 'getWithMeta' ? parent::getLastError() : null;
        if ($error === null || str_starts_with($error, 'NOSCRIPT ') && !$this->inMulti) {
            return $reply;
        }
        if ($this->inMulti) { // Otherwise the caller's next commands would only be queued.
            $this->close();
        }
        throw new RedisException(rtrim($error, "\0"));
    }

    private function wordsOfLPos(string $key, mixed $value, ?array $options = null): array
    {
        $this->revive();
        $words = ['LPOS', parent::_prefix($key), parent::_pack($value)];
        foreach ($options ?? [] as $name => $number) {
            array_push($words, $name, $number);
        }
        return $words;
    }

    private function enqueue(string $method, array $arguments): static|false
    {
        $queued = parent::$method(...$arguments);
        if ($queued !== false) { // which it is for bad arguments
            $counts = in_array($method, ['sPop', 'sRandMember'], true) && count($arguments) > 1;
            $this->pipeline[] = match (true) {
                $this->inMulti => 'queued',
                $counts || in_array($method, self::LISTS, true) => 'list',
                default => 'other',
            };
        }
        return $queued;
    }

    /** Gives false if a watched key has changed. */
    private function commit(): array|false
    {
        $this->send('echo', [self::LAST_STEP]);
        [$this->inMulti, $this->watched] = [false, []];
        $replies = $this->attempt(fn (): mixed => parent::exec(), 'transaction');
        // In phpredis 5.3, an error of info() turns all the replies into false.
        if ($replies === false ? parent::getLastError() !== null : array_pop($replies) === false) {
            throw new RedisException(substr(rtrim(parent::getLastError(), "\0"), strlen('ERR ')));
        }
        return $replies;
    }

    private function flush(): array
    {
        [$kinds, $this->pipeline] = [$this->pipeline, null];
        return $this->attempt(function () use ($kinds): array {
            $replies = parent::exec();
            if (parent::getLastError() !== null || $replies === false) {
                throw new RedisException(rtrim(parent::getLastError() ?? 'it could not be written', "\0"));
            }
            if (in_array(false, array_intersect_key($replies, array_intersect($kinds, ['list'])), true)) {
                throw new RedisException('phpredis has dropped the text of the error');
            }
            return array_values(array_diff_key($replies, array_intersect($kinds, ['queued'])));
        }, 'pipeline');
    }

    /** Closes the connection unless it is sure that no reply is left on it. The call may be for a whole of several commands. */
    private function attempt(Closure $call, ?string $whole = null): mixed
    {
        [$wait, $this->wait] = [$this->wait, 0];
        $this->revive();
        parent::clearLastError();
        if ($wait > 0) {
            $usual = parent::getOption(self::OPT_READ_TIMEOUT);
            parent::setOption(self::OPT_READ_TIMEOUT, is_finite($wait) ? $this->patience + $wait : -1);
        }
        try {
            return $call();
        } catch (RedisException $e) {
            if ($whole !== null || $this->inMulti || $e->getMessage() !== rtrim(parent::getLastError() ?? '', "\0")) {
                $this->close();
            }
            $partly = "a command of the $whole has failed, and others may have taken effect: ";
            throw $whole === null ? $e : new RedisException($partly . $e->getMessage(), 0, $e);
        } finally {
            if ($wait > 0) {
                parent::setOption(self::OPT_READ_TIMEOUT, $usual);
            }
        }
    }
}
