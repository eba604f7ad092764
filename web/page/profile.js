// Where the time of typical or slow requests goes, with no incident.
import {askList} from './api.js';
import {card, el, field, form, menu, table, typedIn} from './dom.js';
import {caveat} from './find.js';
import {counted, days, duration, during, share, typedRange} from './format.js';
import {go} from './route.js';
import {slot} from './slot.js';
import {causeDetails} from './verdict.js';

const LEAST_SHARE = 0.01;
const FIELDS = [
  ['Endpoint', 'endpoint'], ['Entering at', 'entry'], ['Front', 'front'], ['Tier', 'tier'],
  ['Host', 'host']
];

/** @type {(listed: Listed<Cost>) => import('./dom.js').Child} */
function costs({rows, note}) {
  const [first] = rows;
  if (!first) return [el('p.muted', 'No such request ended in the range.'), caveat(note)];
  const shown = rows.filter(cost => cost.share >= LEAST_SHARE);
  return [
    el('h1', `p${first.percentile} is ${duration(first.latency_ns)}`),
    el('p.muted', `${counted(first.requests, 'request')}, ${days(first)} ${during(first)} UTC`),
    caveat(note), ...shown.map((cost, rank) => {
      const gain =
          cost.gain_ns === null ? '' : `; removing it gains up to ${duration(cost.gain_ns)}`;
      return causeDetails(cost, duration(cost.ns) + gain, rank === 0, false);
    })
  ];
}

/** @type {(rows: Cost[]) => import('./dom.js').Child} */
function locks(rows) {
  const waits = rows.filter(cost => cost.kind === 'lock');
  return waits.length > 0 &&
      card('Locks, by the time that they cost', table(waits, {
             '>Share': cost => share(cost.share),
             '>Time': cost => duration(cost.ns),
             'Lock': cost => cost.lock_name ?? cost.lock ?? 'several',
             'Where': cost => cost.host ?? cost.tier,
             'Held by':
                 cost => [cost.holder?.thread, cost.holder?.function].filter(Boolean).join(' in '),
           }));
}

/**
 * @param {import('./route.js').Route} route
 * @returns {import('./main.js').View}
 */
export function profileView(route) {
  const {range, entry, endpoint, front, tier, host} = route;
  const percentile = route.percentile === '50' ? '' : route.percentile ?? '';
  const slots = {costs: slot(el('div'), costs), locks: slot(el('div'), locks)};
  const percentiles = [...new Set(['', '90', '99', '99.9', percentile])];
  /** @type {HTMLElement} */
  const choice = form(
      'form.fields.search', go, FIELDS.map(([label, name]) => field(label, name, route[name])),
      field('Range (UTC)', 'range', typedRange(range ?? ''), 'the latest 15 minutes'),
      menu(
          'Of', percentiles.map(each => [each, `p${each || 50}`]), percentile,
          percentile => go({...typedIn(choice), percentile})),
      el('button.button.primary', 'Show'));

  /** @param {AbortSignal} signal */
  async function refresh(signal) {
    const listed =
        await askList('profile', {range, percentile, entry, endpoint, front, tier, host}, signal);
    slots.costs.show(listed);
    slots.locks.show(listed.rows);
    return true;
  }
  const top = card('Where the time goes', choice, slots.costs.element);
  return {title: 'Profile', element: el('div.view', top, slots.locks.element), refresh};
}
