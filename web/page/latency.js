// The first view: did latency rise, and why?
import {ask, askLines} from './api.js';
import {card, chip, el, fill, link, menu, set, slot, table} from './dom.js';
import {day, duration, instant, percent, rangeText} from './format.js';
import {HeatmapChart, heatmapKey} from './heatmap.js';
import {kindLabel, tierBar, tierLabel} from './owners.js';
import {changed, go} from './route.js';
import {causes, verdict} from './verdict.js';

const SLOWEST = 8;
const HELD_UP_NS = 3e9;
const STALE_NS = 15e9;
const SPANS = [
  ['', 'Latest'], ['-1m..', '1 minute'], ['-5m..', '5 minutes'], ['-1h..', '1 hour'],
  ['-6h..', '6 hours'], ['-1d..', '24 hours'], ['-7d..', '7 days']
];
const PERCENTILES = [['50', 'p50'], ['90', 'p90'], ['', 'p99'], ['99.9', 'p99.9']];

/** @type {(options: string[][], value: string, text: string) => string[][]} */
const including = (options, value, text) =>
    options.some(([known]) => known === value) ? options : [...options, [value, text]];

/**
 * @type {(route: import('./route.js').Route, live: boolean, entries: string[]) => HTMLElement[]}
 */
function menus({span = '', percentile = '', entry = ''}, live, entries) {
  const tiers = [['', 'Automatic'], ...entries.filter(Boolean).map(name => [name, name])];
  return [
    menu('Show', including(live ? SPANS : [['', 'All']], span, 'Custom'), span, span => go({span})),
    menu(
        'Explain', including(PERCENTILES, percentile, `p${percentile}`), percentile,
        percentile => go({percentile})),
    menu('Entering at', including(tiers, entry, entry), entry, entry => go({entry})),
  ];
}

/** @type {(route: import('./route.js').Route, span: string, why: Why) => HTMLElement[]} */
function actions(route, span, {range, baseline, entry, entries}) {
  if (range.requests === 0) return route.range ? [link('#', 'a.button', 'Clear selection')] : [];
  const margin = range.to_ns - range.from_ns;
  const around = rangeText({from_ns: range.from_ns - margin, to_ns: range.to_ns + margin});
  const fixed = {
    range: rangeText(range),
    baseline: baseline.requests ? rangeText(baseline) : '',
    entry: entries.length > 1 ? entry ?? '' : route.entry
  };
  const links = [
    link(changed({...fixed, span: around}), 'a.button', 'Zoom to range'),
    link(changed({...fixed, span}), 'a.button', 'Permalink'),
  ];
  const clear = link(changed({range: '', baseline: '', span: ''}), 'a.button', 'Clear selection');
  return route.range || route.baseline ? [clear, ...links] : links;
}

/** @param {Heatmap} map */
function dateline({live, to_ns, newest_ns}) {
  const age = Date.now() * 1e6 - newest_ns;
  const stale = live && age > STALE_NS && chip('warn', `The newest result is ${duration(age)} old`);
  return [`${day(to_ns)} UTC`, live && !stale && ', live', ' ', stale];
}

const welcome = () => card(
    'No results yet',
    el('p', 'Trace a host with ', el('code', 'stitch collect --cluster ADDR'),
       ', or send recordings with ', el('code', 'stitch replay'),
       '. Requests appear here within seconds. ',
       link(changed({view: 'fleet'}), 'a', 'See which hosts are connected.')));

/** @param {Graph[]} requests */
function slowest(requests) {
  if (requests.length === 0) return el('p.muted', 'No request ended in the range.');
  const tiers = [...new Set(requests.flatMap(request => Object.keys(request.tiers)))];
  const rows = table(requests, {
    'Start': request => link(changed({request: request.id}), 'a', instant(request.start_ns)),
    '>Latency': request => duration(request.latency_ns),
    'By tier': request => tierBar(request, requests[0].latency_ns),
    'Mostly': ({blame: [top], latency_ns}) => top &&
        [
          kindLabel(top.kind), ` ${top.host ?? ''} `, el('span.muted', percent(top.ns / latency_ns))
        ],
  });
  return [rows, el('div.keys', tiers.map(tier => tierLabel(tier)))];
}

/**
 * @param {import('./route.js').Route} route
 * @returns {import('./main.js').View}
 */
export function latencyView(route) {
  const chart =
      new HeatmapChart((period, shift) => go({[shift ? 'baseline' : 'range']: rangeText(period)}));
  const opened = new Map();
  let listed = '';                // The final range whose slowest requests are shown.
  let shown = route.entry ?? '';  // The entry tier, or none for all together.
  const slots = {
    verdict: slot(el('div'), verdict),

    menus: slot(el('div.actions'), menus),
    actions: slot(el('div.actions'), actions),
    causes: slot(el('div'), (/** @type {Why} */ why) => causes(why, opened)),
    slowest: slot(el('div'), slowest),
  };
  const hint = el('span.muted', 'Drag to explain a range. Shift-drag to set the baseline.');
  const date = el('span.muted');
  const empty = set(welcome(), {hidden: true});
  const results =
      el('div.view', slots.verdict.element,
         el('section.card', el('div.bar', el('h2', 'Latency ', date), slots.menus.element),
            chart.element, el('div.bar', heatmapKey(), hint, slots.actions.element)),
         el('div.columns', card('Causes of the rise', slots.causes.element),
            card('Slowest requests in the range', slots.slowest.element)));

  /** @param {AbortSignal} signal */
  async function refresh(signal) {
    const {span, range, baseline, percentile, entry} = route;
    const explained = ask('why', {range, baseline, percentile, entry}, signal);
    /** @type {() => Promise<Heatmap>} */
    const mapOfEntry = () => ask('heatmap', {range: span, entry: shown}, signal);
    const mapped = mapOfEntry();
    // The map is drawn even if the verdict is refused, so that another range can be dragged.
    await Promise.allSettled([mapped, explained]);
    let map = await mapped;
    results.hidden = map.newest_ns <= map.oldest_ns;
    empty.hidden = !results.hidden;
    chart.show(map, {});
    /** @type {Why} */
    const why = await explained;
    // The map and the slowest requests follow the verdict's entry tier.
    if (shown !== (why.entry ?? '')) {
      shown = why.entry ?? '';
      listed = '';
      if (map.entry || map.entries.length > 1) map = await mapOfEntry();
    }
    chart.show(map, {baseline: why.baseline, range: why.range});
    slots.verdict.show(why, map.newest_ns - map.final_before_ns > HELD_UP_NS);
    fill(date, map.entries.length > 1 && `at ${map.entry ?? 'all tiers'}, `, dateline(map));
    slots.menus.show(route, map.live, why.entries);
    slots.actions.show(route, rangeText(map), why);
    slots.causes.show(why);
    const slow = {range: rangeText(why.range), slowest: String(SLOWEST), entry: shown};
    if (slow.range !== listed) {
      slots.slowest.show(why.range.requests ? await askLines('requests', slow, signal) : []);
      listed = why.final ? slow.range : '';
    }
    return true;
  }
  return {title: 'Latency', element: el('div', empty, results), refresh};
}
