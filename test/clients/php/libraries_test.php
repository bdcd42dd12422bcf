<?php
// Tests Symfony's lock, which keeps a sorted set, Laravel's throttle, which keeps a hash, and its funnel, which has a key for each place.
// ../run.sh starts the clusters and runs it.
declare(strict_types=1);

require 'Illuminate/Redis/autoload.php';
require 'Symfony/Component/Lock/autoload.php';

use Illuminate\Redis\Connections\PhpRedisConnection;
use Symfony\Component\Lock\LockFactory;
use Symfony\Component\Lock\Store\RedisStore;

function expect(string $what, array $got, array $want): void
{
    if ($got !== $want) {
        throw new RuntimeException("$what: got " . json_encode($got) . ', want ' . json_encode($want));
    }
    echo "ok $what\n";
}

$redis = new Redis();
$redis->connect('127.0.0.1', (int) getenv('OPEN_PORT'));
$name = bin2hex(random_bytes(8));

$locks = new LockFactory(new RedisStore($redis));
[$first, $second, $third] = array_map(fn () => $locks->createLock("lock:$name", 600), [1, 2, 3]);
expect('one writer holds the lock', [$first->acquire(), $second->acquire(), $third->acquireRead()], [true, false, false]);
$first->refresh(900);
$first->release();
expect('readers share it', [$first->isAcquired(), $second->acquireRead(), $third->acquireRead(), $first->acquire()], [false, true, true, false]);
$second->release();
$third->release();
expect('it ends with its last reader', [$redis->exists("lock:$name"), $first->acquire()], [0, true]);

$laravel = new PhpRedisConnection($redis);
$throttled = fn () => $laravel->throttle("throttle:$name")->allow(2)->every(600)->block(0)->then(fn () => true, fn () => false);
expect('the throttle admits two', [$throttled(), $throttled(), $throttled()], [true, true, false]);

$funnelled = fn (callable $work) => $laravel->funnel("{funnel:$name}")->limit(2)->releaseAfter(600)->block(0)->then($work, fn () => 'full');
$nested = function (int $depth) use (&$nested, $funnelled) {
    return $depth === 0 ? 'admitted' : $funnelled(fn () => $nested($depth - 1));
};
expect('the funnel admits two at a time', [$nested(2), $nested(3), $nested(2)], ['admitted', 'full', 'admitted']);
