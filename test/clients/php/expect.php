<?php

declare(strict_types=1);

function expect(string $what, mixed $got, mixed $want): void
{
    if ($got !== $want) {
        throw new RuntimeException("$what: got " . json_encode($got) . ', want ' . json_encode($want));
    }
    echo "ok $what\n";
}
