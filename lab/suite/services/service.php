<?php
// A middle tier for PHP-FPM, which makes one call. Its settings are in the variable SETTINGS.

// The worker's FastCGI connection is the one of its sockets that has the pool's own port and a peer.
function client_address(string $listen): ?string
{
    $libc = FFI::cdef('int getsockname(int, char*, int*); int getpeername(int, char*, int*);');
    $port = function (string $end, int $fd) use ($libc): ?int {
        [$address, $size] = [FFI::new('char[16]'), FFI::new('int[1]')];
        $size[0] = 16;
        return $libc->$end($fd, $address, $size) ? null : unpack('n', FFI::string($address, 4), 2)[1];
    };
    foreach (range(3, 64) as $fd) {
        $peer = $port('getpeername', $fd);
        if ($peer && "127.0.0.1:{$port('getsockname', $fd)}" == $listen) return "127.0.0.1:$peer";
    }
    return null;
}

$start = hrtime(true);
$config = json_decode($_SERVER['SETTINGS']);
[, , $request, $hop, $account] = array_map('intval', explode('/', $_SERVER['REQUEST_URI']));
$back = pfsockopen($config->stages[0][0]->address);
$call = $hop * 16 + 1;
fwrite($back, "GET /commit/$request/$call/$account HTTP/1.1\r\nHost: lab\r\n\r\n");
fread($back, 4096);
$line = [
    'type' => 'hop',
    'request' => $request,
    'hop' => $hop,
    'parent' => intdiv($hop, 16),
    'host' => $config->host,
    'client' => client_address($config->listen),
    'start_mono_ns' => $start,
    'end_mono_ns' => hrtime(true),
];
file_put_contents($config->truth, json_encode($line) . "\n", FILE_APPEND);
header('Content-Length: 3');
echo "ok\n";
