<?php

// Counts ten rides with phpredis through `regrid agent`, each exactly once, whichever nodes fail.
//
//   php rides.php [HOST:PORT]
declare(strict_types=1);

require __DIR__ . '/../../clients/php/regrid_redis.php';

['host' => $host, 'port' => $port] = parse_url('//' . ($argv[1] ?? '127.0.0.1:6379'));
$redis = new Regrid\Redis($host, $port);

/** Outlasts an outage that leaves the outcome unknown. After NOTAPPLIED, which has no id, it writes anew. */
function increment(Redis $redis, string $key): int
{
    for ($id = null;;) {
        try {
            return $id === null ? $redis->incr($key) : $redis->rawCommand('REG.RESOLVE', $key, $id);
        } catch (RedisException $e) {
            if (!preg_match('/^(?:UNKNOWN .*? id=(\S+)|NOTAPPLIED )/', $e->getMessage(), $found)) {
                throw $e;
            }
            $id = $found[1] ?? null;
        }
    }
}

for ($ride = 0; $ride < 10; $ride++) {
    echo increment($redis, 'example:rides'), "\n";
}
