// Traffic in which all messages of a kind have one size, so that only evidence tells them apart.
// The truth is the header `lab`, which stitch does not read. `role` is one of:
// `load`: `clients` send `requests` in all, and log the hops of `host`. With `traced` each has a
//   `traceparent`, with `http2` all share a connection, and with `fresh` each has its own.
// `shop`: makes up to three calls for a request, in a row, at once, after timers or from a queue.
//   With `job_ms`, a timer makes a like call for no request, in a trace of its own.
// `store`: answers after some milliseconds. With `proxied`, a PROXY line starts each connection.
'use strict';
const fs = require('fs');
const http = require('http');
const http2 = require('http2');
const net = require('net');
const {once} = require('events');
const {setTimeout: sleep} = require('timers/promises');

const config = JSON.parse(process.argv[2]);
const ITEMS = 1000, USERS = 500, ROOT_HOP = 1;
const now = () => Number(process.hrtime.bigint());
const digits = (number, width) => String(number).padStart(width, '0');
const portOf = (address) => Number(address.split(':')[1]);

let state = config.seed + 1;
function dice(sides) {
  state = state * 48271 % 2147483647;
  return state % sides;
}

let truth = '';
function log(line, start) {
  const common = {type: 'hop', host: config.host, start_mono_ns: start, end_mono_ns: now()};
  truth += JSON.stringify({...common, ...line}) + '\n';
}

function finish() {
  fs.appendFileSync(config.truth, truth);
  process.exit(0);
}

function store() {
  let hops = ROOT_HOP;
  const server = http.createServer({keepAliveTimeout: 60000}, async (incoming, reply) => {
    const start = now();
    const client = `${incoming.socket.remoteAddress}:${incoming.socket.remotePort}`;
    await sleep((5 + dice(20)) * (config.slower ?? 1));
    if (incoming.url.startsWith('/moved')) reply.setHeader('X-Accel-Redirect', '/check');
    if (!config.no_length) reply.setHeader('Content-Length', 3);
    log({request: Number(incoming.headers.lab), hop: ++hops, parent: ROOT_HOP, client}, start);
    reply.end('ok$');
  });
  const skipLine = (socket) => socket.once('data', (bytes) => {
    socket.pause().unshift(bytes.subarray(bytes.indexOf('\n') + 1));
    server.emit('connection', socket);
    socket.resume();
  });
  (config.proxied ? net.createServer(skipLine) : server).listen(portOf(config.listen), '127.0.0.1');
}

function shop() {
  const agent = new http.Agent({keepAlive: true});
  const queues = Array(8).fill(Promise.resolve());
  const callFor = ({lab, traceparent}) => new Promise((done) => {
    const child = traceparent &&
        {traceparent: traceparent.replace(/-\d{16}-/, `-${digits(2 + dice(1e9), 16)}-`)};
    const options = {agent, headers: {lab, ...child}};
    http.get(`http://${config.peer}/stock`, options, (got) => got.resume().on('end', done));
  });
  const job = () => callFor(
      {lab: digits(0, 8), traceparent: `00-${digits(1e9 + dice(1e9), 32)}-${digits(1, 16)}-01`});
  if (config.job_ms) setInterval(job, config.job_ms);
  const answer = async ({headers}, reply) => {
    const call = () => callFor(headers);
    const fromQueue = (lane = dice(queues.length)) => queues[lane] = queues[lane].then(call);
    const calls = config.calls ?? dice(4), style = dice(config.styles ?? 4);
    if (style === 1) await Promise.all(Array.from({length: calls}, call));
    for (let made = 0; made < calls && style !== 1; ++made) {
      if (style === 2) await sleep(1 + dice(5));
      await (style === 3 ? fromQueue() : call());
    }
    reply.writeHead(200, {'Content-Length': 3}).end('ok$');
  };
  http.createServer({keepAliveTimeout: 60000}, answer).listen(portOf(config.listen), '127.0.0.1');
}

async function load() {
  const session = config.http2 && http2.connect(`http://${config.peer}`);
  if (session) await once(session, 'connect');
  let sent = 0;
  const client = async () => {
    let socket = session?.socket;
    for (; sent < config.requests; await sleep(dice(5))) {
      const request = ++sent;
      // About as by Zipf's law.
      const path = `/item/${digits(Math.floor(ITEMS ** (dice(1e6) / 1e6)), 4)}`;
      const headers = {lab: digits(request, 8)};
      if (!config.anonymous) headers.cookie = `user=${digits(dice(USERS), 4)}`;
      if (config.traced) headers.traceparent = `00-${digits(request, 32)}-${digits(1, 16)}-01`;
      if (!socket) await once(socket = net.connect(portOf(config.peer), '127.0.0.1'), 'connect');
      if (config.fresh) await sleep(2 + dice(8));
      const line = {request, hop: ROOT_HOP, parent: null, client: `127.0.0.1:${socket.localPort}`};
      const start = now();
      if (session) {
        const stream = session.request({':path': path, ...headers});
        await once(stream.resume(), 'end');
        line.stream = stream.id;
      } else {
        const lines = Object.entries(headers).map((header) => `${header.join(': ')}\r\n`);
        socket.write(`GET ${path} HTTP/1.1\r\nhost: shop\r\n${lines.join('')}\r\n`);
        for (let text = ''; !/\r\n\r\nok\$$|\r\n0\r\n\r\n$/.test(text);)
          text += await once(socket, 'data');
      }
      log(line, start);
      if (config.fresh) socket = void socket.end();
    }
  };
  await Promise.all(Array.from({length: config.clients}, client));
  finish();
}

process.on('SIGTERM', finish);
({store, shop, load})[config.role]();
