// A middle tier in Node.js, over HTTP, HTTP/2, Redis and PostgreSQL back ends.
// `hashes`: each request first has libuv's pool of threads hash a password.
// `timers`: each request first waits for a timer.
// `polls`: a timer calls the first back end every so many milliseconds, for no request.
// `skips`: one request in so many waits for a timer in place of its calls.
// `http2`: it serves HTTP/2, without TLS.
// `pipelined`: all calls to a back end share one connection. `trouble`: anything blocks the loop.
// `slowest_ms`: each request first waits for up to so long. `plans`: see plans.js.
// A back end with `http2` is called by it.
'use strict';
const crypto = require('crypto');
const fs = require('fs');
const http = require('http');
const http2 = require('http2');
const net = require('net');
const {follow} = require('./plans');

const config = JSON.parse(process.argv[2]);
const HOP_BASE = 16;
const now = () => Number(process.hrtime.bigint());
const agent = new http.Agent({keepAlive: true});
let truth = '';
const openHops = new Set();  // What logs each.

// Keeps a call's size from telling which request made it.
const padding = () => 'x'.repeat(1 + Math.random() * 200);

function log(request, hop, host, client, start, more) {
  const parent = Math.floor(hop / HOP_BASE) || null;
  const rest = {start_mono_ns: start, end_mono_ns: now(), ...more};
  truth += JSON.stringify({type: 'hop', request, hop, parent, host, client, ...rest}) + '\n';
}

function flush() {
  fs.appendFileSync(config.truth, truth);
  truth = '';
}

function postgresMessage(type, text) {
  const length = Buffer.alloc(4);
  length.writeInt32BE(4 + text.length);
  return Buffer.concat([Buffer.from(type), length, Buffer.from(text)]);
}

// What to send for a call, and what its reply ends with.
const PROTOCOLS = {
  redis: {format: (request, hop, account) => `INCR account:${account}\r\n`, ending: '\n'},
  http: {
    format: (...path) =>
        `GET /commit/${path.join('/')} HTTP/1.1\r\nHost: lab\r\nPadding: ${padding()}\r\n\r\n`,
    ending: 'ok\n',
  },
  postgres: {
    greeting: postgresMessage('', '\0\x03\0\0user\0lab\0database\0postgres\0\0'),
    format: (request, hop, account) => postgresMessage(
        'Q', `select balance from accounts where id = ${account} -- ${padding()}\0`),
    ending: 'Z\0\0\0\x05',
  },
};

function open(backend) {
  const [host, port] = backend.address.split(':');
  const {greeting, ending} = PROTOCOLS[backend.kind];
  const socket = net.connect({host, port, noDelay: true}).setEncoding('latin1');
  socket.waiting = greeting ? [() => {}] : [];
  if (greeting) socket.write(greeting);
  let rest = '';
  socket.on('data', (data) => {
    const replies = (rest + data).split(ending);
    rest = replies.pop();
    replies.forEach(() => socket.waiting.shift()());
  });
  return socket;
}

// Logs the back end's hop too.
async function callBySocket(backend, request, hop, account) {
  const {pipelined} = config;
  const socket = (pipelined ? backend.idle[0] : backend.idle.pop()) ?? open(backend);
  const start = now();
  await new Promise((resolve) => {
    socket.waiting.push(resolve);
    socket.write(PROTOCOLS[backend.kind].format(request, hop, account));
  });
  log(request, hop, backend.host, `${socket.localAddress}:${socket.localPort}`, start, {pipelined});
  if (!pipelined) backend.idle.push(socket);
}

// Says whether it had its answer within `patience`, if that is given.
function callHttp(backend, request, hop, account, patience) {
  const path = `/commit/${request}/${hop}/${account}`;
  const origin = `http://${backend.address}`;
  const headers = {padding: padding()};
  return new Promise((resolve) => {
    const finish = (reply) => reply.resume().on('end', () => resolve(true));
    if (patience) {
      const call = http.get(origin + path, {agent, headers, timeout: patience}, finish);
      return call.on('timeout', () => call.destroy()).on('error', () => resolve(false));
    }
    if (!backend.http2) return http.get(origin + path, {agent, headers}, finish);
    backend.session ??= http2.connect(origin);
    finish(backend.session.request({':path': path, ...headers}));
  });
}

async function answer(incoming, reply) {
  const start = now();
  const [request, hop, account] = incoming.url.split('/').slice(2).map(Number);
  const client = `${incoming.socket.remoteAddress}:${incoming.socket.remotePort}`;
  const finish = (hung) =>
      log(request, hop, config.host, client, start, {stream: incoming.stream?.id, hung});
  openHops.add(finish);
  if (config.hashes) await new Promise((done) => crypto.pbkdf2('a', 'b', 1000, 32, 'sha256', done));
  if (config.timers) await new Promise((done) => setTimeout(done, 2));
  if (config.slowest_ms)
    await new Promise((done) => setTimeout(done, Math.random() * config.slowest_ms));
  let child = hop * HOP_BASE;
  const end = () => {
    openHops.delete(finish);
    finish();
    reply.end('ok\n');
  };
  reply.setHeader('Content-Length', 3);
  if (config.plans) {
    return follow(config, config.plans[request % config.plans.length], {
      call: (patience) => callHttp(config.stages[0][0], request, ++child, account, patience),
      head: () => reply.flushHeaders(),
      reply: end,
    });
  }
  const skips = request % config.skips === 0;
  if (skips) await new Promise((done) => setTimeout(done, 2));
  for (const stage of skips ? [] : config.stages) {
    await Promise.all(stage.map((backend) => {
      const call = backend.host ? callBySocket : callHttp;
      return call(backend, request, ++child, account);
    }));
  }
  end();
}

function makeTrouble() {
  if (!fs.existsSync(config.trouble_file)) return;
  for (const end = now() + config.trouble_ms * 1e6; now() < end;);
}

for (const backend of config.stages.flat()) backend.idle = config.pipelined ? [open(backend)] : [];
const [host, port] = config.listen.split(':');
(config.http2 ? http2 : http)
    .createServer({keepAliveTimeout: 60000, noDelay: true}, answer)
    .listen(port, host);
setInterval(flush, 200);
if (config.polls) setInterval(() => callBySocket(config.stages[0][0], 0, 1, 0), config.polls);
if (config.trouble) setInterval(makeTrouble, 300);
process.on('SIGTERM', () => {
  openHops.forEach((finish) => finish(true));
  flush();
  process.exit(0);
});
