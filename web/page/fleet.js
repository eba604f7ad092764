// Whether the answers can be trusted: each host's lag and loss, each stitcher's load, the ledger.
import {ask, askStatus} from './api.js';
import {card, chip, el, fact, meter, set, table} from './dom.js';
import {count, counted, duration, percent, scaled, size, someOf, total, words} from './format.js';
import {BEHIND_NS, clusterBanners, isBehind, isCrippled, lateHosts, waitsForCluster} from './health.js';
import {remember} from './route.js';
import {slot} from './slot.js';

const MOST_HOSTS = 10;
const FAR_BEHIND_NS = 10e9;
const TONES = ['plain', 'good', 'warn', 'bad'];

/** @type {(host: Host, status: Status) => 'plain'|'good'|'warn'|'bad'} */
function tone(host, status) {
  if (waitsForCluster(host, status)) return 'plain';
  if ((host.lag_ns ?? 0) > FAR_BEHIND_NS || ['copies_lost', 'silent'].includes(host.state))
    return 'bad';
  if (isBehind(host) || total(host.lost) > 0) return 'warn';
  if (host.state === 'closed' || host.state === 'retired') return 'plain';
  return host.state === 'open' && host.copies >= status.copies ? 'good' : 'warn';
}

/** @type {(host: Host) => boolean} */
const isStreaming = (host) => host.lag_ns !== null && (host.silent_ns ?? 0) < BEHIND_NS;

/** @type {(lost: Counts) => string} */
const losses = (lost) => Object.entries(lost)
                             .filter(([, n]) => n)
                             .map(([reason, n]) => `${count(n)} ${words(reason)}`)
                             .join(', ');

/** @type {(status: Status, rates: Counts) => HTMLElement} */
function overview(status, rates) {
  const {hosts, nodes, copies, now_ns, final_before_ns} = status;
  const streaming =
      hosts.filter(host => isStreaming(host) && !(isCrippled(status) && isBehind(host)));
  const late = lateHosts(status);
  const known = Object.keys(rates).length > 0;
  return el(
      'div.view', clusterBanners(status),
      status.repairing &&
          el('div.banner.warn', 'Some data may have only one copy. ',
             isCrippled(status) ? 'It will be copied again once more stitchers are up.' :
                                  'It is being copied again.'),
      late.length > 0 &&
          el('div.banner.warn', `Results stay provisional because they wait for ${someOf(late)}.`),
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
 * A filter in quotes is a whole name, and any other is a part of one, in either case.
 * @type {(name: string, filter: string) => boolean}
 */
const matches = (name, filter) =>
    filter === `"${name}"` || name.toLowerCase().includes(filter.trim().toLowerCase());

/**
 * @type {(status: Status, filter: string, pick: (name: string) => void) =>
 *     import('./dom.js').Child}
 */
function hostList(status, filter, pick) {
  const {hosts} = status;
  if (hosts.length === 0)
    return el(
        'p.muted',
        status.final_before_ns ? 'No host is connected now. ' : 'No host has connected. ',
        'Start one with ', el('code', 'stitch collect --cluster ADDR'), '.');
  const collator = new Intl.Collator('en', {numeric: true});
  const matching = hosts.filter(({host}) => matches(host, filter))
                       .sort((a, b) => collator.compare(a.host, b.host));
  if (matching.length === 0) return el('p.muted', `No host's name matches ${filter}.`);
  const squares = matching.map(host => {
    const title = `${host.host}: ${
        host.lag_ns === null ? words(host.state) : `${duration(host.lag_ns)} behind`}`;
    return set(el(`i.${tone(host, status)}`), {title, onclick: () => pick(`"${host.host}"`)});
  });
  // Healthy hosts stay in the order of their names, so that the list holds still.
  /** @type {(host: Host) => number} */
  const trouble = (host) => TONES.indexOf(tone(host, status)) * 1e6 +
      Math.floor((host.lag_ns ?? 0) / BEHIND_NS) + (host.blind.length > 0 ? 0.5 : 0);
  const rows = table(matching.sort((a, b) => trouble(b) - trouble(a)).slice(0, MOST_HOSTS), {
    'Host': host => host.host,
    'State': host => chip(
        tone(host, status),
        waitsForCluster(host, status)               ? 'waits for the cluster' :
            host.state === 'open' && isBehind(host) ? 'behind' :
                                                      words(host.state)),
    '>Lag': host => host.lag_ns !== null && duration(host.lag_ns),
    'Lost': host => losses(host.lost) || el('span.muted', 'none'),
    'Cannot see': host => host.blind.map(words).join(', '),
    '>Acknowledged': host => count(host.acknowledged),
    '>Sends': host => scaled(isStreaming(host) ? host.bytes_per_second : 0, 'B/s'),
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
  const [top, nodes, hosts] =
      [slot(el('div'), overview), slot(el('div'), stitchers), slot(el('div'), hostList)];
  const accounts = slot(el('div'), ledger);
  const cluster =
      el('div.view', top.element,
         el('section.card', el('div.bar', el('h2', 'Hosts'), el('label', 'Filter', filter)),
            hosts.element),
         card('Stitchers', nodes.element));
  cluster.hidden = true;

  /** @param {string} name */
  function pick(name) {
    filter.value = name;
    remember({hosts: name});
    if (status) hosts.show(status, name, pick);
  }

  /** @param {AbortSignal} signal */
  async function refresh(signal) {
    const next = await askStatus(signal);
    if (next) {
      const rates = ratesSince(status, next);
      status = next;
      top.show(next, rates);
      nodes.show(next.nodes, rates);
      hosts.show(next, filter.value, pick);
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
