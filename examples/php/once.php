<?php

// Counts ten rides with phpredis, each exactly once, whichever nodes fail.
//
//   php once.php [HOST:PORT...]
declare(strict_types=1);

/** The write may have run, or may yet. REG.RESOLVE settles that within the retry window. */
final class OutcomeUnknown extends RuntimeException
{
    public function __construct(public readonly string $id, Throwable $cause)
    {
        parent::__construct("the outcome of $id is unknown", 0, $cause);
    }
}

/** A node's error reply. */
final class ErrorReply extends RuntimeException
{
}

/** Sends a write with an id, and repeats it through one node after another. */
final class Once
{
    private const PASSING = '/^(UNKNOWN|ERR CLUSTERDOWN|ERR TRYAGAIN)\b/';
    private const PATIENCE = 30e9; // nanoseconds, well within the cluster's retry window

    private ?Redis $connection = null;

    /** @param list<string> $addresses */
    public function __construct(private array $addresses)
    {
        shuffle($this->addresses);
    }

    public function write(string ...$command): mixed
    {
        $id = self::uuidV7();
        $deadline = hrtime(true) + self::PATIENCE;
        for ($attempt = 1;; $attempt++) {
            try {
                return $this->send('ONCE', $id, ...$command);
            } catch (ErrorReply | RedisException $e) {
                $refused = $e instanceof ErrorReply && !preg_match(self::PASSING, $e->getMessage());
                if ($refused && $attempt === 1) { // A later refusal says nothing of the attempts before it.
                    throw $e;
                }
                $this->connection = null;
                $this->addresses[] = array_shift($this->addresses);
                if ($refused || hrtime(true) > $deadline) {
                    throw new OutcomeUnknown($id, $e);
                }
                usleep(random_int(0, min(10_000 * $attempt, 500_000)));
            }
        }
    }

    private function send(string ...$words): mixed
    {
        $redis = $this->connection ??= self::connect($this->addresses[0]);
        $redis->clearLastError();
        try {
            $reply = $redis->rawCommand(...$words);
        } catch (RedisException $e) { // phpredis throws for some error replies, and when its own redial fails. Only a reply has a code.
            $error = $redis->getLastError() ?? '';
            throw preg_match('/^[A-Z]+( |$)/', $error) ? new ErrorReply($error) : $e;
        }
        // It returns false for the others, and also notes an error that is only an element of a reply.
        if ($reply === false && ($error = $redis->getLastError()) !== null) {
            throw new ErrorReply($error);
        }
        return $reply;
    }

    private static function connect(string $address): Redis
    {
        ['host' => $host, 'port' => $port] = parse_url("//$address");
        $redis = new Redis();
        // For a cluster with credentials, put tls:// before the host, give its cafile in the context, and call auth.
        $redis->connect($host, $port, 1.5, null, 0, 1.5);
        return $redis;
    }

    /** Symfony's and Ramsey's UUID packages make these too. */
    private static function uuidV7(): string
    {
        $millis = (int) (microtime(true) * 1000);
        return sprintf(
            '%08x-%04x-%04x-%04x-%s',
            $millis >> 16,
            $millis & 0xffff,
            random_int(0x7000, 0x7fff),
            random_int(0x8000, 0xbfff),
            bin2hex(random_bytes(6)),
        );
    }
}

$once = new Once(array_slice($argv, 1) ?: array_map(fn (int $port): string => "127.0.0.1:$port", range(7400, 7404)));
for ($ride = 0; $ride < 10; $ride++) {
    echo $once->write('INCRBY', 'example:rides', '1'), "\n";
}
