<?php

// Tests Symfony's lock and semaphore, and Laravel's throttle and funnel. ../run.sh runs it at a node,
// and ../../e2e/setups_test.go with the set-up of clients/php.
declare(strict_types=1);

require __DIR__ . '/../../../clients/php/regrid_redis.php';
require __DIR__ . '/expect.php';
require 'Illuminate/Redis/autoload.php';
require 'Symfony/Component/Lock/autoload.php';
require 'Symfony/Component/Semaphore/autoload.php';

use Illuminate\Redis\Connections\PhpRedisConnection;
use Symfony\Component\Lock\LockFactory;
use Symfony\Component\Lock\Store\RedisStore;
use Symfony\Component\Semaphore;

if (getenv('AGENT_PORT')) {
    $redis = new Regrid\Redis('127.0.0.1', (int) getenv('AGENT_PORT'), 60);
} else {
    $redis = new Redis();
    $redis->connect('127.0.0.1', (int) getenv('OPEN_PORT'));
}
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

$semaphores = new Semaphore\SemaphoreFactory(new Semaphore\Store\RedisStore($redis));
[$first, $second, $third] = array_map(fn (int $weight) => $semaphores->createSemaphore($name, 3, $weight), [2, 2, 1]);
expect('the semaphore admits a weight of three', [$first->acquire(), $second->acquire(), $third->acquire()], [true, false, true]);
$third->refresh(900);
$first->release();
expect('it frees that weight', [$first->isAcquired(), $second->acquire(), $third->isAcquired()], [false, true, true]);
