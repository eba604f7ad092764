// The first view: did latency rise, and why?
import {ask, askList, askStatus, download} from './api.js';
import {button, card, chip, el, field, form, link, menu, set} from './dom.js';
import {failureChart} from './failures.js';
import {caveat, requestList} from './find.js';
import {clock, day, days, moment, rangeText, typedRange} from './format.js';
import {healthBanners, lateHosts, STALE_NS, staleness} from './health.js';
import {HeatmapChart, heatmapKey} from './heatmap.js';
import {incidentList} from './incidents.js';
import {changed, go} from './route.js';
import {slot} from './slot.js';
import {tierMap} from './tiers.js';
import {causes, endpoints, periodOf, verdict} from './verdict.js';

const SLOWEST = 8;
const INCIDENTS_MS = 10000;  // They are listed again so often, or when the verdict changes.
const WINDOW_NS = 5e8;
const PEERS_NS = 10e9;
const DAY_NS = 86400e9;
const FILTERS = ['endpoint', 'tier', 'host'];
const SPANS = [
  ['', 'Latest'], ['-1m..', '1 minute'], ['-5m..', '5 minutes'], ['-1h..', '1 hour'],
  ['-6h..', '6 hours'], ['-1d..', '24 hours'], ['-7d..', '7 days']
];
const PERCENTILES = [['50', 'p50'], ['90', 'p90'], ['', 'p99'], ['99.9', 'p99.9']];

/** @type {(options: string[][], value: string, text: string) => string[][]} */
const including = (options, value, text) =>
    options.some(([known]) => known === value) ? options : [...options, [value, text]];

/** @typedef {import('./route.js').Route} Route */

/** @type {(route: Route, live: boolean, why: Why) => import('./dom.js').Child} */
function menus(route, live, why) {
  const {span = '', entry = '', front = ''} = route;
  const percentile = route.percentile === '99' ? '' : route.percentile ?? '';
  const tiers = [['', 'Automatic'], ...why.entries.filter(Boolean).map(name => [name, name])];
  const taken = !front && why.front ? `Automatic: ${why.front.join(', ')}` : 'Automatic';
  const fronts = including([['', taken], ...tiers.slice(1)], front, front);
  return [
    menu(
        'Show', including(live ? SPANS : [['', 'All']], span, 'Custom'), span,
        span => go({span, at: ''})),
    menu(
        'Explain', including(PERCENTILES, percentile, `p${percentile}`), percentile,
        percentile => go({...endedIncident(route, why), percentile})),
    menu('Entering at', including(tiers, entry, entry), entry, entry => go({entry})),
    (!!front || why.entries.length > 1) && menu('Front', fronts, front, front => go({front})),
  ];
}

/**
 * What keeps the view on an incident that is over, when it is asked about in another way.
 * @type {(route: Route, why: Why) => Route}
 */
function endedIncident(route, {incident, range, entry, ended_ns}) {
  if (route.incident || !incident || !ended_ns) return {};
  return {incident, range: rangeText(range), entry: entry ?? route.entry};
}

/**
 * The very question that the view asked, with its times fixed, so that the answer stays the same.
 * `typed` is what the address's range came to, since that may be relative.
 * @type {(route: Route, map: Heatmap, why: Why, typed: Period|undefined) => Route}
 */
function question(route, map, {baseline, at_ns, stopped, state, incident}, typed) {
  if (route.incident) return {};
  const fixed = {
    range: typed ? rangeText(typed) : '',
    baseline: route.baseline && baseline.requests ? rangeText(baseline) : ''
  };
  // A hang that the end of the results cut off is told as it was just before: only its key has
  // that.
  if (!at_ns && !route.at && !typed && incident && state === 'hang') return {...fixed, incident};
  const moment = at_ns ?? (stopped || !typed ? map.newest_ns : 0);
  return {...fixed, at: route.at || (moment ? new Date(moment / 1e6).toISOString() : '')};
}

/** @type {(route: Route, map: Heatmap, why: Why, asked: Route) => HTMLElement} */
function saveButton(route, map, {range, at_ns}, asked) {
  const {percentile, entry, endpoint, tier, host, incident, front} = route;
  // Results that stand still answer the view's own question as they did.
  const same = {range: route.range, baseline: route.baseline, at: route.at, incident, front};
  const saved = {...same, ...(at_ns || map.live) && asked, percentile, entry, endpoint, tier, host};
  const file = `incident-${day(range.from_ns)}-${clock(range.from_ns).replaceAll(':', '')}.html`;
  return button(
      'Save as a file', () => download('report', file, saved).catch(error => alert(error.message)));
}

/** @type {(route: Route, why: Why) => string} */
const blamedHost = (route, why) => route.host || why.causes[0]?.host || why.failures?.host || '';

/**
 * @type {(route: Route, map: Heatmap, why: Why, typed: Period|undefined, peered: boolean) =>
 *     import('./dom.js').Child}
 */
function actions(route, map, why, typed, peered) {
  const {range, baseline, entry, entries} = why;
  const asked = question(route, map, why, typed);
  const filters =
      FILTERS.filter(name => route[name])
          .map(name => link(changed({[name]: ''}), 'a.button', `Only ${name} ${route[name]} ✕`));
  const clear = (route.range || route.baseline || route.at || route.incident) &&
      link(changed({range: '', baseline: '', span: '', incident: ''}), 'a.button',
           'Clear selection');
  const permalink = link(changed({...asked, span: rangeText(map)}), 'a.button', 'Permalink');
  const save = saveButton(route, map, why, asked);
  if (why.peers) {
    return [
      link(changed({against: ''}), 'a.button', 'Compare with before'),
      link(changed({range: rangeText(range), span: rangeText(map)}), 'a.button', 'Permalink'),
      clear, ...filters
    ];
  }
  const host = blamedHost(route, why);
  const against = {
    against: 'peers',
    range: route.range || !map.live ? rangeText(range) : '',
    baseline: '',
    endpoint: ''
  };
  const peers =
      peered && link(changed({...against, host}), 'a.button', `Compare ${host} with its peers`);
  if (range.requests === 0)
    return [...why.stopped || why.hung > 0 ? [save, permalink] : [], clear, ...filters];
  const {from_ns, to_ns} = periodOf(why);
  const around = rangeText({from_ns: 2 * from_ns - to_ns, to_ns: 2 * to_ns - from_ns});
  const fixed = {
    range: rangeText(range),
    baseline: baseline.requests ? rangeText(baseline) : '',
    entry: entries.length > 1 ? entry ?? '' : route.entry
  };
  const over = route.incident ? {range: route.range} : endedIncident(route, why);
  const before = {from_ns: range.from_ns - DAY_NS, to_ns: range.to_ns - DAY_NS};
  const yesterday = before.to_ns > map.oldest_ns ?
      link(
          changed({...fixed, ...over, baseline: rangeText(before)}), 'a.button',
          'Compare with yesterday') :
      set(el('button', 'No results from yesterday'), {disabled: true});
  // Only the chart changes, and not the question.
  const zoomed = {...over.range && !why.backlogs ? over : asked, span: around};
  return [
    yesterday, peers, link(changed(zoomed), 'a.button', 'Zoom to range'), save, permalink, clear,
    ...filters
  ];
}

/**
 * `at` is the moment as of which the verdict is given, if that is not now.
 * @type {(map: Heatmap|undefined, status: Status|null, at: number) => import('./dom.js').Child}
 */
function banners(map, status, at) {
  return [
    ...healthBanners(map, status),
    at > 0 &&
        el('div.banner.plain', `This is the verdict as of ${moment(at)}.`,
           link(changed({at: '', span: ''}), 'a.way-out', 'Go to the present'))
  ];
}

/**
 * A span that shows the periods, if the map does not.
 * @type {(map: Heatmap, why: Why) => string}
 */
function spanAround(map, {range, baseline}) {
  if (range.requests === 0 || range.from_ns >= map.from_ns) return '';
  const length = range.to_ns - range.from_ns;
  const near = baseline.requests > 0 && Math.abs(range.from_ns - baseline.from_ns) < 50 * length;
  const from_ns = Math.min(range.from_ns, near ? baseline.from_ns : Infinity);
  const to_ns = Math.max(range.to_ns, near ? baseline.to_ns : 0);
  const margin = (to_ns - from_ns) / 4;
  const text = rangeText({from_ns: from_ns - margin, to_ns: to_ns + margin});
  return to_ns + margin < map.newest_ns ? text : text.replace(/\.\..*/, '..');
}

/**
 * @type {(map: Heatmap, status: Status|null, live: boolean, of: string) =>
 *     import('./dom.js').Child}
 */
const dateline = (map, status, live, of) =>
    [map.entries.length > 1 && `at ${map.entry ?? 'all tiers'}, `, of && `${of}, `,
     `${days(map)} UTC `, live && !staleness(map, status) && el('span.live', chip('good', 'live'))];

/**
 * Sums and the heat map are not kept by the tiers and hosts that a request passes.
 * @type {(route: Route) => string}
 */
const unfiltered = ({tier, host}) =>
    tier || host ? `of all requests, not only those through ${host || tier}` : '';

/**
 * Chooses the periods without a mouse: by typing them, or by arming the chart for a finger.
 * @type {(route: Route, chart: HeatmapChart, choose: (periods: Route) => void) => HTMLElement}
 */
function periods(route, chart, choose) {
  const arms = slot(
      el('span.actions.arms'),
      () => ['range', 'baseline'].map(
          name => set(button(`Drag a ${name}`, () => {
                        chart.arm(chart.armed === name ? '' : name);
                        arms.show();
                      }), {type: 'button', ariaPressed: String(chart.armed === name)})));
  arms.show();
  const shown = typedRange(route.range ?? '');
  return form(
      'form.fields', ({range, baseline}) => choose({
                       baseline,
                       ...range !== shown &&
                           {
                             range
                           }
                     }),
      arms.element, field('Range', 'range', shown, '5m, or 08:00..08:05'),
      field('Baseline', 'baseline', typedRange(route.baseline ?? ''), 'the calm before'),
      set(el('button', 'Compare'), {name: 'compare'}));
}

/**
 * One host may have had only a part of a listed incident, so its verdict has no key. This is the
 * listed one's, with the host's own times. A key begins with two windows: see ListedIncident.
 * @type {(why: Why, listed: Incident[]) => string|undefined}
 */
function keyOfPart({range, entry, began_ns, ended_ns}, listed) {
  const whole = listed.find(
      each => (!entry || each.entry === entry) && each.state !== 'backlog' &&
          each.from_ns < range.to_ns && range.from_ns < each.to_ns);
  if (!whole || !began_ns || !ended_ns) return undefined;
  const times = [began_ns, ended_ns].map(ns => Math.round(ns / WINDOW_NS).toString(16));
  return [...times, ...whole.incident.split('-').slice(times.length)].join('-');
}

const welcome = () => card(
    'No results yet',
    el('p', 'Trace a host with ', el('code', 'stitch collect --cluster ADDR'),
       ', or send recordings with ', el('code', 'stitch replay'),
       '. Requests appear here within seconds. ',
       link(changed({view: 'fleet'}), 'a', 'See which hosts are connected.')));

/** @param {Listed<Graph>} requests */
const slowest = ({
  rows,
  note
}) => [caveat(note), ...rows.length ? requestList(rows) : [el('p.muted',
                                                              'No request ended in the range.')]];

/**
 * @param {Route} route
 * @returns {import('./main.js').View}
 */
export function latencyView(route) {
  /** @type {Route} */
  let pinned = {};
  /** @param {Route} periods A baseline alone keeps the incident. */
  const choose = (periods) =>
      go({...!('range' in periods) && periods.baseline && pinned, ...periods});
  const chart = new HeatmapChart((name, period) => choose({[name]: rangeText(period)}));
  /** @type {Map<string, boolean>} */
  const hasPeers = new Map();
  let listed = '';                // The final range whose slowest requests and tiers are shown.
  let shown = route.entry ?? '';  // The entry tier, or none for all together.
  /** @type {Heatmap|undefined} */
  let drawn;
  let around = '';  // The span that shows a range which the latest results leave behind.
  let asOf = 0;
  let incidents = {key: '', at: 0, rows: /** @type {Incident[]} */ ([])};
  const slots = {
    banners: slot(el('div.view'), banners),
    verdict: slot(el('div'), verdict),
    date: slot(el('span.muted'), dateline),
    menus: slot(el('div.actions'), menus),
    actions: slot(el('div.actions'), actions),
    causes: slot(el('div'), causes),
    endpoints: slot(
        el('div'),
        (/** @type {EndpointRow[]} */ rows) =>
            rows.length > 0 && card('Endpoints', endpoints(rows))),
    failures: slot(el('div'), failureChart),
    tiers: slot(el('div'), tierMap),
    slowest: slot(el('div'), slowest),
    incidents: slot(el('div'), incidentList),
  };
  const hint = el('span.muted.mouse', 'Drag to explain a range. Shift-drag to set the baseline.');
  const empty = set(welcome(), {hidden: true});
  const results =
      el('div.view', slots.verdict.element,
         el('section.card',
            el('div.bar', el('h2', 'Latency ', slots.date.element), slots.menus.element),
            chart.element, slots.failures.element, el('div.bar', heatmapKey(), hint),
            el('div.bar', periods(route, chart, choose), slots.actions.element)),
         !route.against && slots.incidents.element,
         el('div.columns',
            el('div.view', card('Causes of the rise', slots.causes.element),
               card('Tiers', slots.tiers.element)),
            el('div.view', slots.endpoints.element,
               card('Slowest requests in the range', slots.slowest.element))),
         !!route.against && slots.incidents.element);
  results.hidden = true;

  /** @type {(why: Why, signal: AbortSignal) => Promise<void>} */
  async function showDetails(why, signal) {
    const {endpoint, tier, host} = route;
    const scope = {range: rangeText(why.range), entry: shown};
    if (scope.range === listed) return;
    const none = {rows: [], note: ''};
    const summed = {...scope, endpoint: why.peers ? '' : why.endpoint ?? ''};
    const [blame, all, requests] =
        why.range.requests === 0 ? [none, why.range, none] : await Promise.all([
          askList('blame', summed, signal),
          unfiltered(route) ? ask('heatmap', {...summed, columns: '1'}, signal) : why.range,
          askList(
              'requests', {
                ...scope,
                origin: why.origin,
                endpoint,
                tier,
                host,
                slowest: String(SLOWEST),
                brief: 'true'
              },
              signal),
        ]);
    slots.tiers.show(blame.rows, why, all.requests, unfiltered(route));
    slots.slowest.show(requests);
    listed = why.final ? scope.range : '';
  }

  /** @type {(why: Why, map: Heatmap, signal: AbortSignal) => Promise<void>} */
  async function showIncidents({state, began_ns, ended_ns}, map, signal) {
    const key = `${state} ${began_ns} ${ended_ns}`;
    if (map.to_ns <= map.from_ns ||
        (key === incidents.key && Date.now() < incidents.at + INCIDENTS_MS))
      return;
    const {percentile, entry, endpoint, front} = route;
    const {rows} = await askList(
        'incidents', {range: rangeText(map), percentile, entry, endpoint, front}, signal);
    slots.incidents.show(rows, map.live && map.to_ns > map.newest_ns - STALE_NS);
    incidents = {key, at: Date.now(), rows};
  }

  /**
   * Only the comparison itself can tell, so it is asked for once, over the range's last seconds.
   * @type {(why: Why, signal: AbortSignal) => Promise<void>}
   */
  async function seekPeers(why, signal) {
    const host = blamedHost(route, why);
    if (!host || why.peers || hasPeers.has(host)) return;
    const {from_ns, to_ns} = why.range;
    const range = rangeText({from_ns: Math.max(from_ns, to_ns - PEERS_NS), to_ns});
    await ask('why', {host, against: 'peers', range}, signal)
        .then(() => hasPeers.set(host, true))
        .catch(error => error.status === 404 && hasPeers.set(host, false));
  }

  /** @type {(signal: AbortSignal, ready?: () => void) => Promise<boolean>} */
  async function refresh(signal, ready) {
    const {span, range, baseline, at, percentile, entry, endpoint, tier, host, incident} = route;
    // The cluster's troubles are shown even if they keep it from answering the rest.
    const checked = askStatus(signal).then(status => {
      slots.banners.show(drawn, status, asOf);
      return status;
    });
    const explained =
        ask('why', {
          range,
          baseline,
          at,
          percentile,
          entry,
          endpoint,
          tier,
          host,
          incident,
          front: route.front,
          against: host && route.against
        },
            signal);
    /** @type {() => Promise<Heatmap>} */
    const mapOfEntry = () =>
        ask('heatmap', {range: span || around, entry: shown, endpoint}, signal);
    const mapped = mapOfEntry();
    const resolved = range ? ask('extent', {range}, signal) : undefined;
    // The map is drawn even if the verdict is refused, so that another range can be dragged.
    await Promise.allSettled([mapped, explained, checked, resolved]);
    const status = await checked;
    let map = await mapped;
    results.hidden = map.newest_ns <= map.oldest_ns;
    empty.hidden = !results.hidden;
    drawn = map;
    slots.banners.show(map, status, asOf);
    chart.show(map, {});
    /** @type {Why} */
    const why = await explained.catch(error => {
      // The incident need not show at another percentile, and its range is then explained.
      if (error.status === 404 && incident && range && percentile)
        location.replace(changed({incident: ''}));
      throw error;
    });
    // The map and the slowest requests follow the verdict's entry tier.
    if (shown !== (why.entry ?? '') && !why.peers) {
      shown = why.entry ?? '';
      listed = '';
      if (map.entry || map.entries.length > 1) map = await mapOfEntry();
    }
    if (range && !span && spanAround(map, why)) {
      around = spanAround(map, why);
      map = await mapOfEntry();
    }
    asOf = at ? why.at_ns ?? Date.parse(at) * 1e6 : 0;
    slots.banners.show(map, status, asOf);
    chart.show(map, {...!why.peers && {baseline: why.baseline}, range: why.range});
    slots.failures.show(map);
    const present = !at && (!range || Math.abs(why.range.to_ns - map.newest_ns) < STALE_NS);
    slots.verdict.show(why, {...map, live: map.live && present}, status ? lateHosts(status) : []);
    const moves = map.to_ns > map.newest_ns - STALE_NS;
    slots.date.show(map, status, map.live && present && moves, unfiltered(route));
    slots.menus.show(route, map.live, why);
    const typed = await resolved;
    const showActions = () =>
        slots.actions.show(route, map, why, typed, !!hasPeers.get(blamedHost(route, why)));
    showActions();
    slots.causes.show(why, map.live && present);
    slots.endpoints.show(why.endpoints ?? []);
    // A comparison with peers does not wait for the searches below it.
    if (route.against) ready?.();
    const pin = () => pinned =
        endedIncident(route, {incident: keyOfPart(why, incidents.rows), ...why});
    pin();
    await Promise.all([
      showDetails(why, signal), showIncidents(why, map, signal).then(pin),
      seekPeers(why, signal).then(showActions)
    ]);
    return true;
  }
  return {
    title: 'Latency',
    element: el('div.view', slots.banners.element, empty, results),
    refresh
  };
}
