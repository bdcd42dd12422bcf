<?php

// Tests the class of examples/php/once.php. ../run.sh runs it.
declare(strict_types=1);

$node = '127.0.0.1:' . getenv('OPEN_PORT');
$argv = ['once.php', $node];
ob_start();
require __DIR__ . '/../../../examples/php/once.php';
ob_end_clean();

// This listener plays a node that is killed while the connection is idle.
$listener = stream_socket_server('tcp://127.0.0.1:0');
[$host, $port] = explode(':', stream_socket_get_name($listener, false));
$idle = new Redis();
$idle->connect($host, (int) $port);
fclose(stream_socket_accept($listener));
fclose($listener);

$once = new Once([$node]);
(new ReflectionProperty($once, 'connection'))->setValue($once, $idle);
$key = bin2hex(random_bytes(8));
$script = "return {redis.call('INCR', KEYS[1]), redis.error_reply('ERR only a part')}";
$got = [$once->write('INCR', $key), $once->write('EVAL', $script, '1', $key)];
if ($got !== [1, [2, false]]) {
    throw new LogicException('got ' . json_encode($got));
}
echo "ok: the example outlives a kill, and takes no part of a reply for an error\n";
