// A middle tier in Node.js, over HTTP and Redis back ends.
// `hashes`: each request first has libuv's pool of threads hash a password.
// `timers`: each request first waits for a timer.
// `polls`: a timer calls the first back end every so many milliseconds, for no request.
// `skips`: one request in so many waits for a timer in place of its calls.
// `http2`: it serves HTTP/2, without TLS.
// `pipelined`: all Redis commands share one connection. `trouble`: anything blocks the loop.
'use strict';
const crypto = require('crypto');
const fs = require('fs');
const http = require('http');
const http2 = require('http2');
const net = require('net');

const config = JSON.parse(process.argv[2]);
const HOP_BASE = 16;
const now = () => Number(process.hrtime.bigint());
const agent = new http.Agent({keepAlive: true});
let truth = '';

function log(request, hop, host, client, start) {
  const parent = Math.floor(hop / HOP_BASE) || null;
  const times = {start_mono_ns: start, end_mono_ns: now()};
  truth += JSON.stringify({type: 'hop', request, hop, parent, host, client, ...times}) + '\n';
}

function flush() {
  fs.appendFileSync(config.truth, truth);
  truth = '';
}

function openRedis(backend) {
  const [host, port] = backend.address.split(':');
  const socket = net.connect({host, port, noDelay: true});
  socket.waiting = [];
  socket.on('data', (data) => {
    for (const byte of data)
      if (byte === 10) socket.waiting.shift()();
  });
  return socket;
}

async function callRedis(backend, request, hop, account) {
  backend.idle ??= [];
  const socket = (config.pipelined ? backend.idle[0] : backend.idle.pop()) ?? openRedis(backend);
  if (config.pipelined) backend.idle[0] = socket;
  const start = now();
  await new Promise((resolve) => {
    socket.waiting.push(resolve);
    socket.write(`INCR account:${account}\r\n`);
  });
  log(request, hop, backend.host, `${socket.localAddress}:${socket.localPort}`, start);
  if (!config.pipelined) backend.idle.push(socket);
}

function callHttp(backend, request, hop, account) {
  const url = `http://${backend.address}/commit/${request}/${hop}/${account}`;
  return new Promise((resolve) => http.get(url, {agent}, (r) => r.resume().on('end', resolve)));
}

async function answer(incoming, reply) {
  const start = now();
  const [request, hop, account] = incoming.url.split('/').slice(2).map(Number);
  if (config.hashes) await new Promise((done) => crypto.pbkdf2('a', 'b', 1000, 32, 'sha256', done));
  if (config.timers) await new Promise((done) => setTimeout(done, 2));
  let child = hop * HOP_BASE;
  const skips = request % config.skips === 0;
  if (skips) await new Promise((done) => setTimeout(done, 2));
  for (const stage of skips ? [] : config.stages) {
    await Promise.all(stage.map((backend) => {
      const call = backend.kind === 'http' ? callHttp : callRedis;
      return call(backend, request, ++child, account);
    }));
  }
  const {remoteAddress, remotePort} = incoming.socket;
  log(request, hop, config.host, `${remoteAddress}:${remotePort}`, start);
  reply.writeHead(200, {'Content-Length': 3}).end('ok\n');
}

function makeTrouble() {
  if (!fs.existsSync(config.trouble_file)) return;
  for (const end = now() + config.trouble_ms * 1e6; now() < end;);
}

const [host, port] = config.listen.split(':');
(config.http2 ? http2 : http)
    .createServer({keepAliveTimeout: 60000, noDelay: true}, answer)
    .listen(port, host);
setInterval(flush, 200);
if (config.polls) setInterval(() => callRedis(config.stages[0][0], 0, 1, 0), config.polls);
if (config.trouble) setInterval(makeTrouble, 300);
process.on('SIGTERM', () => {
  flush();
  process.exit(0);
});
