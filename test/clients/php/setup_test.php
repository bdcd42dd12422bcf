<?php

// Tests clients/php. ../../e2e/setups_test.go runs it, and says which words in a command bring which fault.
declare(strict_types=1);

require __DIR__ . '/../../../clients/php/regrid_redis.php';
require __DIR__ . '/expect.php';

function connect(): Redis
{
    return new Regrid\Redis('127.0.0.1', (int) getenv('AGENT_PORT'), 60);
}

/** Gives what the pattern matches in the call's error. */
function fails(string $what, string $pattern, callable $call): array
{
    try {
        $outcome = 'it gave ' . json_encode($call());
    } catch (RedisException $e) {
        $outcome = preg_match($pattern, $e->getMessage(), $found) ? 'it fails' : $e->getMessage();
    }
    expect($what, $outcome, 'it fails');
    return $found;
}

$cases = [];

$cases['refusals'] = function (Redis $r, string $key): void {
    $r->set($key, 'here');
    $calls = [['get'], ['lRange', 0, -1], ['hGetAll'], ['eval', []], ['exists'], ['sMembers'], ['sPop', 2], ['blPop', 1]];
    $calls = [...$calls, ['xRange', '-', '+'], ['lPos', 'a'], ['getWithMeta']];
    foreach (array_filter($calls, fn ($call) => method_exists($r, $call[0])) as $call) {
        $send = fn (Redis $r) => $r->{$call[0]}("$key-turned-away", ...array_slice($call, 1));
        fails("a refused $call[0] throws", '/^ERR CLUSTERDOWN/', fn () => $send($r));
        fails("and so does its pipeline", '/pipeline/', fn () => $send($r->pipeline())->get($key)->exec());
    }
    $cursor = null;
    fails('a refused scan is not its end', '/^ERR/', fn () => $r->scan($cursor, "$key-turned-away"));
    expect('false is an answer', [$r->get("$key-absent"), $r->set($key, 'x', ['nx']), $r->get($key)], [false, false, 'here']);
    expect('in a pipeline too', $r->pipeline()->get("$key-absent")->lRange("$key-absent", 0, -1)->exec(), [false, []]);
    expect('an unknown script is left to its caller', $r->evalSha(str_repeat('0', 40)), false);
};

$cases['types'] = function (Redis $r, string $key): void {
    // As from a caller without strict types.
    expect('a number can be a field', eval('return $r->hSetNx($key, 1, "v") && $r->hExists($key, 1);'), true);
    $r->multi()->pexpire($key, 600_000);
    expect('a step whose method is typed bool is queued', $r->exec(), [true]);
    if (method_exists($r, 'lPos')) {
        $r->setOption(Redis::OPT_PREFIX, $key);
        $r->rPush('list', 'a', 'b', 'a');
        expect('lPos answers', [$r->lPos('list', 'b'), $r->lPos('list', 'c'), $r->lPos('list', 'a', ['count' => 0])], [1, false, [0, 2]]);
    }
};

$cases['sockets'] = function (): void {
    $path = sys_get_temp_dir() . '/regrid-' . bin2hex(random_bytes(8));
    $listener = stream_socket_server("unix://$path");
    try {
        expect('a path needs no port', (new Regrid\Redis($path))->isConnected(), true);
    } finally {
        fclose($listener);
        unlink($path);
    }
};

$cases['scans'] = function (Redis $r, string $key): void {
    $r->hSet($key, 'f', 'v');
    for ([$cursor, $all] = [null, []]; ($page = $r->hScan($key, $cursor)) !== false;) {
        $all += $page;
    }
    expect('a scan ends', $all, ['f' => 'v']);
};

$cases['transactions'] = function (Redis $r, string $key): void {
    $r->hSet($key, 'f', 'v');
    expect('replies have their forms', $r->multi()->hGetAll($key)->setnx("$key-n", '1')->exec(), [['f' => 'v'], true]);
    expect('a step fails alone', $r->multi()->incr($key)->incr("$key-n")->exec(), [false, 2]);
    $replies = $r->pipeline()->get("$key-n")->multi()->incr("$key-n")->lRange("$key-l", 0, -1)->exec()->get("$key-n")->exec();
    expect('one runs in a pipeline', $replies, ['2', [3, []], '3']);
    $r->watch("$key-n");
    connect()->incr("$key-n");
    expect('a conflict is false', $r->multi()->incr("$key-n")->exec(), false);
    $r->watch("$key-n");
    connect()->incr("$key-n");
    expect('and empty in a pipeline', $r->pipeline()->multi()->incr("$key-n")->exec()->exec(), [[]]);
    expect('one can be discarded', [$r->multi()->incr("$key-n")->discard(), $r->get("$key-n")], [true, '5']);
    fails('a refused one says why', '/^(CROSSSLOT|EXECABORT)/', fn () => $r->multi()->lRange('{a}', 0, 1)->lRange('{b}', 0, 1)->exec());
    fails('also with info()', '/cannot be part of a transaction/', fn () => $r->multi()->incr($key)->info()->exec());
    fails('in a pipeline too', '/: (CROSSSLOT|EXECABORT)/', fn () => $r->pipeline()->multi()->incr('{a}')->incr('{b}')->exec()->exec());
    fails('a refused step ends it', '/^ERR CLUSTERDOWN/', fn () => $r->multi()->hGetAll($key)->incr("$key-turned-away"));
    expect('and the next is its own', [$r->get("$key-n"), $r->multi()->incr("$key-n")->exec()], ['5', [6]]);
    fails('a refused WATCH throws', '/^ERR/', fn () => $r->rawCommand('WATCH'));
    fails('and aborts its transaction', '/^EXECABORT/', fn () => $r->multi()->incr("$key-n")->exec());
};

$cases['doubts'] = function (Redis $r, string $key): void {
    $forms = [
        fn () => $r->multi()->incr($key)->echo('in doubt')->exec(),
        fn () => $r->pipeline()->multi()->incr($key)->echo('in doubt')->exec()->exec(),
    ];
    foreach ($forms as $form) {
        [, $id] = fails('a transaction in doubt has its id', '/UNKNOWN .* id=(\S+)/', $form);
        try {
            $ran = $r->rawCommand('REG.RESOLVE', $key, $id) !== false;
        } catch (RedisException $e) {
            $ran = str_starts_with($e->getMessage(), 'NOTAPPLIED') ? false : throw $e;
        }
        expect('which settles it', [$r->get($key), $r->del($key)], $ran ? ['1', 1] : [false, 0]);
    }
};

$cases['timeouts'] = function (Redis $r, string $key): void {
    $r->set($key, 'mine');
    $r->watch($key);
    $r->setOption(Redis::OPT_READ_TIMEOUT, 0.1);
    fails('a script times out', '/read/', fn () => $r->eval("return 'unanswered'"));
    $r->setOption(Redis::OPT_READ_TIMEOUT, 60);
    expect('the next call has its own reply', $r->get($key), 'mine');
    fails('a transaction does not outlive its guard', '/^EXECABORT/', fn () => $r->multi()->incr("$key-n")->exec());
    expect('the next one runs', $r->multi()->incr("$key-n")->exec(), [1]);
    $r->setOption(Redis::OPT_READ_TIMEOUT, 0.1);
    expect('a pop has the time of its wait', $r->blPop($key . 'list', 1), []);
};

$cases['restarts'] = function (Redis $r, string $key): void {
    $r->setOption(Redis::OPT_PREFIX, $key);
    $r->set('name', 'Ada');
    $r->watch('name');
    $r->get('then-hang-up');
    usleep(200_000); // so that phpredis finds the connection closed before it writes, and gives up for good
    fails('a lost connection throws', '/Connection lost|read error/', fn () => $r->get('name'));
    expect('the next call connects anew, with its options', $r->get('name'), 'Ada');
};

foreach ($cases as $case) {
    $case(connect(), '{' . bin2hex(random_bytes(8)) . '}');
}
