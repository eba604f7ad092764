// Whether the answers can be trusted: each host's lag and loss, each stitcher's load, the ledger.
import {ApiError, ask} from './api.js';
import {card, chip, el, fact, fill, meter, set, slot, table} from './dom.js';
import {count, counted, duration, percent, scaled, size, total, words} from './format.js';
import {remember} from './route.js';
import {someOf} from './verdict.js';

const MOST_HOSTS = 10;
const BEHIND_NS = 3e9;
const FAR_BEHIND_NS = 10e9;
const TONES = ['plain', 'good', 'warn', 'bad'];

/** @type {(host: Host) => boolean} */
const isBehind = (host) => (host.lag_ns ?? 0) > BEHIND_NS;

/** @type {(host: Host, copies: number) => 'plain'|'good'|'warn'|'bad'} */
function tone(host, copies) {
  if ((host.lag_ns ?? 0) > FAR_BEHIND_NS || host.state === 'copies_lost') return 'bad';
  if (isBehind(host) || total(host.lost) > 0) return 'warn';
  if (host.state === 'closed' || host.state === 'retired') return 'plain';
  return host.state === 'open' && host.copies >= copies ? 'good' : 'warn';
}

/** @type {(lost: Counts) => string} */
const losses = (lost) => Object.entries(lost)
                             .filter(([, n]) => n)
                             .map(([reason, n]) => `${count(n)} ${words(reason)}`)
                             .join(', ');

/** @type {(status: Status, rates: Counts) => HTMLElement} */
function overview(status, rates) {
  const {hosts, nodes, copies, now_ns, final_before_ns, meta_store_reachable} = status;
  const streaming = hosts.filter(host => host.lag_ns !== null);
  const late = streaming.filter(isBehind).sort((a, b) => (b.lag_ns ?? 0) - (a.lag_ns ?? 0));
  const down = nodes.filter(node => !node.live).map(node => node.address);
  const known = Object.keys(rates).length > 0;
  return el(
      'div.view',
      !meta_store_reachable &&
          el('div.banner.bad',
             'etcd cannot be reached. Results stay provisional until it is back.'),
      down.length > 0 && el('div.banner.bad', `Down: ${someOf(down)}.`),
      status.results_lost && el('div.banner.bad', 'Every copy of some final results is gone.'),
      status.repairing &&
          el('div.banner.warn', 'Some data may have only one copy. It is being copied again.'),
      late.length > 0 &&
          el('div.banner.warn',
             `Results stay provisional because they wait for ${
                 someOf(late.map(({host}) => host))}.`),
      el('section.card.tiles',
         fact('Hosts streaming', count(streaming.length), `of ${counted(hosts.length, 'stream')}`),
         fact('Events', known ? scaled(total(rates), '/s') : '…', 'acknowledged'),
         fact(
             'Final up to',
             final_before_ns ? `${duration(Math.max(now_ns - final_before_ns, 0))} ago` :
                               'nothing yet'),
         fact(
             'Stitchers up', `${nodes.filter(node => node.live).length} of ${nodes.length}`,
             copies > 1 ? `${copies} copies of each batch` : 'one copy of each batch')));
}

/** @type {(used: number, limit: number) => import('./dom.js').Child} */
const usage = (used, limit) => limit > 0 && [
  meter(used / limit, used > 0.9 * limit ? 'bad' : 'accent'), ` ${size(used)} of ${size(limit)}`
];

/** @type {(nodes: Stitcher[], rates: Counts) => HTMLElement} */
const stitchers = (nodes, rates) => table(nodes, {
  'Stitcher': node => node.address,
  'State': node => !node.live ? chip('bad', 'down') :
      node.disk_full          ? chip('bad', 'disk full') :
      node.draining           ? chip('warn', 'draining') :
                                chip('good', 'up'),
  '>Owns': node => count(node.owned),
  '>Follows': node => count(node.followed),
  '>Events': node => node.address in rates && scaled(rates[node.address], '/s'),
  'Memory': node => node.live && usage(node.memory_bytes, node.memory_limit),
  'Disk': node => node.live && usage(node.disk_bytes, node.disk_limit),
});

/**
 * @type {(status: Status, filter: string, pick: (name: string) => void) =>
 *     import('./dom.js').Child}
 */
function hostList({hosts, copies}, filter, pick) {
  if (hosts.length === 0)
    return el(
        'p.muted', 'No host has connected. Start one with ',
        el('code', 'stitch collect --cluster ADDR'), '.');
  const collator = new Intl.Collator('en', {numeric: true});
  const matching = hosts.filter(({host}) => host.includes(filter))
                       .sort((a, b) => collator.compare(a.host, b.host));
  const squares = matching.map(host => {
    const title = `${host.host}: ${
        host.lag_ns === null ? words(host.state) : `${duration(host.lag_ns)} behind`}`;
    return set(el(`i.${tone(host, copies)}`), {title, onclick: () => pick(host.host)});
  });
  // Healthy hosts stay in the order of their names, so that the list holds still.
  /** @type {(host: Host) => number} */
  const trouble = (host) =>
      TONES.indexOf(tone(host, copies)) * 1e6 + Math.floor((host.lag_ns ?? 0) / BEHIND_NS);
  const rows = table(matching.sort((a, b) => trouble(b) - trouble(a)).slice(0, MOST_HOSTS), {
    'Host': host => host.host,
    'State': host => chip(
        tone(host, copies), host.state === 'open' && isBehind(host) ? 'behind' : words(host.state)),
    '>Lag': host => host.lag_ns !== null && duration(host.lag_ns),
    'Lost': host => losses(host.lost) || el('span.muted', 'none'),
    '>Acknowledged': host => count(host.acknowledged),
    '>Sends': host => scaled(host.bytes_per_second, 'B/s'),
    'Owner': host => host.owner,
    '>Copies': host => host.copies,
  });
  const more = `${MOST_HOSTS} of ${
      count(matching.length)}, those in trouble first. Click a square or filter for any other.`;
  return [el('div.squares', squares), rows, matching.length > MOST_HOSTS && el('p.muted', more)];
}

/** @param {Audit} audit */
function ledger(audit) {
  const unmatched = Object.entries(audit.unmatched).filter(([, events]) => events);
  const rows = [
    {name: 'In request graphs', events: audit.in_graphs},
    ...unmatched.map(([reason, events]) => ({name: `Unmatched: ${words(reason)}`, events})),
    {name: 'Not yet settled', events: audit.open},
  ];
  const whole = Math.max(audit.acknowledged, 1);
  const lost = losses(audit.lost);
  return [
    el('div.chips', audit.balanced ? chip('good', 'Balanced') : chip('bad', 'Does not balance'),
       chip('plain', `${counted(audit.acknowledged, 'event')} acknowledged`),
       lost ? chip('bad', `Lost before that: ${lost}`) : chip('plain', 'None lost')),
    table(rows, {
      'Where they went': row => row.name,
      '>Events': row => count(row.events),
      'Share': row => [meter(row.events / whole), ' ', percent(row.events / whole)],
    }),
  ];
}

/**
 * Events a second, by stitcher.
 * @type {(before: Status|null, now: Status) => Counts}
 */
function ratesSince(before, now) {
  return Object.fromEntries(now.nodes.flatMap(({address, events, live}) => {
    const earlier = before?.nodes.find(node => node.address === address);
    if (!before || !earlier?.live || !live || events < earlier.events ||
        now.now_ns <= before.now_ns)
      return [];
    return [[address, (events - earlier.events) * 1e9 / (now.now_ns - before.now_ns)]];
  }));
}

/**
 * @param {import('./route.js').Route} route
 * @returns {import('./main.js').View}
 */
export function fleetView(route) {
  /** @type {Status|null} */
  let status = null;
  const filter = document.createElement('input');
  set(filter, {type: 'search', value: route.hosts ?? '', oninput: () => pick(filter.value)});
  const [top, nodes, hosts] = [el('div'), el('div'), el('div')];
  const accounts = slot(el('div'), ledger);
  const cluster =
      el('div.view', top,
         el('section.card', el('div.bar', el('h2', 'Hosts'), el('label', 'Filter', filter)), hosts),
         card('Stitchers', nodes));
  cluster.hidden = true;

  /** @param {string} name */
  function pick(name) {
    filter.value = name;
    remember({hosts: name});
    if (status) fill(hosts, hostList(status, name, pick));
  }

  /** @param {AbortSignal} signal */
  async function refresh(signal) {
    /** @type {Status|null} */
    const next = await ask('status', {}, signal).catch(error => {
      // Recordings have a ledger, but no cluster.
      if (error instanceof ApiError && error.status === 404) return null;
      throw error;
    });
    if (next) {
      const rates = ratesSince(status, next);
      status = next;
      fill(top, overview(next, rates));
      fill(nodes, stitchers(next.nodes, rates));
      fill(hosts, hostList(next, filter.value, pick));
      cluster.hidden = false;
    }
    accounts.show(await ask('audit', {}, signal));
    return next !== null;
  }
  return {
    title: 'Fleet',
    element: el('div.view', cluster, card('Ledger', accounts.element)),
    refresh
  };
}
